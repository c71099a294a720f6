"""Repairs the committed extents on the storage nodes, and tells those what to delete."""
