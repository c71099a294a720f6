# A replacement trigger at niceness 10 sent its alert too late

**Found by:** the chaos trials; see [live followers](../live-followers.md).

**Symptom:** 5 of 180 bursts gave incomplete dumps. After all replicas' servers had failed, the replacements needed up to 7.4 s on a busy machine.

**Cause:** every declared process ran at niceness 10, which has about a ninth of a daemon's weight, although a dump depends on its trigger as much as on its writers.

**Fix:** a process whose `api_role` may send alerts keeps the daemons' priority. A higher priority only during the start was rejected: a running trigger can be starved too.

**Test:** `test_process_that_may_send_alerts_has_the_cpu_priority_of_the_daemons` in `tests/cluster/processes/test_failed_servers.py`. [100 further bursts](../live-followers.md#with-the-trigger-at-the-daemons-priority) all had complete dumps.

**Cost:** such a process competes equally with the daemons of a saturated server, unless it has `limits.cpus`. Not measured.
