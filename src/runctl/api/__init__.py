"""The HTTP API and the shift console."""
