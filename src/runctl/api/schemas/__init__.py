"""The JSON types of the HTTP API, shared by the server and the client. They import no server library."""
