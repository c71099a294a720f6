"""Drains, rolling restarts, rolling reboots and `declare-lost`."""
