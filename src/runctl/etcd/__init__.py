"""The etcd client and the key schema."""
