"""The reads of followers, which API servers make for them from the rings, the storage nodes and the archive."""
