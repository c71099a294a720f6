# A standby on a flapping rack deposed healthy controllers

**Found by:** `tests/cluster/test_grey_failures.py`, once.

**Symptom:** A rack with only standbys was cut off twice, 1.3 s apart. 2.8 s after the second cut had ended, both of its controllers took their terms from healthy ones.

**Cause:** Inferred from the times in the log. A standby that is cut off waits for a read of etcd, and decides nothing meanwhile. Its next decision ignored heartbeats older than half the timeout, so it missed all those from between the two cuts. Early in the second cut it therefore campaigned at once, while most daemons still counted as reachable. TCP delivered that commit after the cut.

**Fix:** Every heartbeat of the active controller restarts the timeout from its own arrival.

**Test:** `test_heartbeat_between_two_decisions_restarts_the_timeout` in `tests/unit/controller/test_detection.py`. The sequence was not forced on a real cluster.

**Cost:** None.
