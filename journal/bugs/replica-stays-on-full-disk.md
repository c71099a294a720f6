# A replica on a full file system never started, and never moved

**Found by:** an independent model tester of process supervision.

**Symptom:** a required replica that had moved to such a server stayed in `backoff`, and runs were refused, although other servers were free.

**Cause:** the replica's own process wrote its client configuration, so the error looked like a failure of its command. Placement ignored all failures.

**Fix:** the agent prepares the directory in a thread, and reports any failed launch as such. After two in a row the replica moves, with its version and also during a dump.
The server is then the last choice for 10 minutes, so that replicas do not alternate between faulty servers.

**Test:** `test_replica_leaves_a_server_that_cannot_write_its_directory` in `tests/cluster/processes/test_failed_servers.py`.

**Cost:** the agents' reports have the new field `has_launch_failed`.
