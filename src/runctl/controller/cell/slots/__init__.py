"""Gives each slot an owner, and follows its log."""
