"""Monitors etcd, and recovers from its rollback."""
