# An API server without etcd called a new process unknown

**Found by:** an independent model tester of the clients.

**Symptom:** One API server could not reach etcd during an `apply`. It answered 404 for a new process and listed no run types, so clients tried no other server. A required process that called `follow_addresses` crashed in a loop.

**Cause:** Routes trusted the server's copy of the configuration, which only etcd updates.

**Fix:** Before a `GET` gives status 404, the server asks etcd whether its copy is current, and otherwise answers 503 with both causes. Replies that come from the configuration alone get `Runctl-Partial` while etcd is unreachable.

**Test:** `tests/unit/api/test_outdated_spec.py`.

**Cost:** One read of etcd per 404. In an outage of etcd, a mistyped name is reported only after the client's retries, with exit code 1 instead of 2.
