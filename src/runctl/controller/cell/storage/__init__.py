"""Repairs the committed extents on the storage nodes, and reports on their disks."""
