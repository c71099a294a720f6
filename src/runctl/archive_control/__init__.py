"""Decides what is copied to the surface, and what may then be deleted underground."""
