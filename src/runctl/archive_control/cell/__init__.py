"""Finds the ticks of a cell that are due for the archive."""
