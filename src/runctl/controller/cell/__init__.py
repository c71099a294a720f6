"""The controller of one cell: leases, fences, logs, repair and the planning of archive files."""
