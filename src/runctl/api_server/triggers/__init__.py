"""The path of trigger decisions from a client to the front-ends. It needs neither etcd nor a controller."""
