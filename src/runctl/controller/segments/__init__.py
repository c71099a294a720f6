"""Repairs and trims the sealed segments on the storage nodes."""
