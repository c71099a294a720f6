# A drain waited without end for a failing replica on another server

**Found by:** an independent model tester of process supervision, by reading.

**Symptom:** While one replica of a process was in `backoff`, a drain never moved another, and its blocker did not say why.

**Cause:** A drain shared the rollout's budget of unavailable replicas, and one that never works uses it up for ever.

**Fix:** A replica that has not worked for its `ready_timeout_s` no longer counts against a drain. The moved replica keeps its version. The last working replica of a required process stays, because the other server might be unable to run it, and the blocker names the replica that it waits for.

**Test:** `test_drain_moves_a_replica_while_another_one_keeps_failing` in `tests/cluster/processes/test_failed_servers.py`, and the cases in `tests/unit/controller/test_process_placement.py`.

**Cost:** An optional process can have no working replica during that move.

**The timer across terms:** A model's reading found that the controller measured that time itself, from the start of the drain or of its term. With terms shorter
than `ready_timeout_s`, the drain never ended. Agents now report since when each process has not run, so a drain also passes a replica at once that had been failing
before it. The test is `test_drain_passes_a_failing_replica_although_every_term_is_shorter_than_its_ready_timeout`. A restart of that agent still restarts the time.
