"""The controller of one cell."""
