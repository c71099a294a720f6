"""Failure detection, placement, and one reconciler per resource."""
