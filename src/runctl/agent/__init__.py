"""Process supervision on one server."""
