"""Self-healing run control for a detector's data acquisition."""

__version__ = "0.4.0"
