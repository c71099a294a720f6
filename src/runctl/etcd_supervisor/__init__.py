"""The daemon that runs one etcd member, and returns it to the cluster after a failure."""
