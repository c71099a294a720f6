"""Restores a cell's leases, logs and losses."""
