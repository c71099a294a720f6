"""Finishes the transitions of runs, records alerts, and closes runs and dumps."""
