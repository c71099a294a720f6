"""The server of the HTTP API and of the shift console."""
