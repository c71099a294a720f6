"""Detects the failures of servers and their daemons."""
