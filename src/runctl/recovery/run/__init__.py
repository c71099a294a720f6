"""Restores the configuration, runs, dumps, command results and rollouts."""
