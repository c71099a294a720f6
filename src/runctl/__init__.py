"""Self-healing run control for a detector's data acquisition."""
