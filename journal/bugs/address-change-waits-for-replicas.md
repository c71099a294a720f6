# A change of `base_port` kept the daemons down until the replicas had exited

**Found by:** an independent model tester of process supervision.

**Symptom:** With replicas that needed 25 s to exit, a new `base_port` on six servers cost 96 slot-seconds.

**Cause:** The agent stopped daemons and replicas together, and restarted after the last had ended.

**Fix:** It waits only for its daemons, and the next agent adopts the replicas. They restart only if `host` has changed, and nothing
waits for that. All changed servers still restart at once, also in a dump.

**Test:** `test_change_of_base_port_neither_waits_for_a_replica_nor_restarts_it`.

**Cost:** None.
