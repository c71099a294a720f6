"""Compares the bytes on disk with the front-ends' ledgers. What the system reports is checked, never trusted."""
