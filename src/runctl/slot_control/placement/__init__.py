"""Gives each slot its writers, and each lease its nodeset."""
