# A replica that stayed on a drained server stalled the rollout of the others

**Found by:** an independent model tester of the fixes to processes.

**Symptom:** An optional replica fitted on no other server. After `apply`, the other replicas kept the old version, and health was `healthy`.

**Cause:** Every pass spent the rollout's step on that replica, and then found no server for it.

**Fix:** A replica for which no other server has room takes no part in a step.

**Test:** `test_replica_that_cannot_leave_its_drained_server_does_not_stall_a_rollout` in `tests/unit/controller/test_process_placement.py`.

**Cost:** None.
