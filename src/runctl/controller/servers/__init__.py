"""Detects the failures of servers, and drains and restarts them."""
