"""Framing, authentication and reconnecting connections."""
