# `drain` waited without end for an optional process

**Found by:** an independent model tester of operations.

**Symptom:** when both servers that an optional process may use were drained, the second drain never returned.

**Cause:** a replica counted as pinned only if its placement allowed no other server at all.

**Fix:** servers that are draining, are lost or lack the resources no longer count as alternatives. An optional replica then stays and is named, and a required one blocks with that cause.

**Test:** `test_drain_does_not_wait_for_an_optional_replica_that_can_run_nowhere_else` in `tests/cluster/processes/test_failed_servers.py`.

**Cost:** none known.
