"""The runctl command."""
