"""Copies saved data to the surface."""
