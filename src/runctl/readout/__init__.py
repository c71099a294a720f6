"""Slot ownership: from the front-end's ring to the log."""
