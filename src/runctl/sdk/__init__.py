"""Run-state hooks for declared processes."""
