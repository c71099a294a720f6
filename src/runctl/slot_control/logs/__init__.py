"""Fences retired leases, and commits the logs."""
