"""Drains, rolling restarts and rolling reboots."""
