"""What the clients and the server of the HTTP API share: its schemas and errors."""
