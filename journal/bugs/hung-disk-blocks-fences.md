# A disk whose syncs hung could not be retired

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** One disk hung, and a storage node in another rack restarted. Archiving stopped for 11 slots, `drain` never ended, and `declare-lost` was refused.

**Cause.** A fence waited for all earlier appends, and a sync has no timeout. With the restarted node, that left a copyset without proof (F3), although the hung node sent heartbeats.

**Fix.** Once a write has waited 20 s, the node answers fences from its index. If that append finishes later, the node refuses the entries that a fence covers, so the answer
still holds every tick that it acknowledges. Marking the disk as failed was rejected: that lasts until a restart, so one long stall of all disks would have stopped capture for good.

**Test.** `test_lease_is_fenced_although_one_disk_hangs_and_another_node_has_restarted` in `tests/simulation/test_slow_disks.py`, and
`test_hung_append_that_a_fence_omits_is_never_acknowledged` in `tests/unit/storage/test_fencing.py`.

**Without the fix.** The test in `tests/unit/storage/test_fencing.py` fails without the fence's timeout, and without the second check of the omitted
append.

**Cost.** An append of a retired epoch that takes over 20 s is refused.
