"""The etcd client, the key schema and the member lifecycle."""
