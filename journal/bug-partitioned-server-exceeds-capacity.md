# A partitioned server saved more slots than its capacity

**Found by** an independent model tester on `lab`.

**Symptom.** Around a rack's partition, its servers saved up to 14 slots at once for about 1 s, with a `slot_capacity` of 8.

**Cause.** A server that is cut off hears no owner, so it leads in all its standby slots. After 7 s, each had low headroom, which admits it beyond the capacity while the server's own slots
keep up. Those were blocked, and so did not count as late. When the partition ended, it read all of them before the owners' reports arrived.

**Fix.** No slot is admitted beyond the capacity while its front-end is unreachable, or for 2 s afterwards.

**Test.** `tests/simulation/test_partition_capacity.py`, in which partitions of 9 and 14 s gave 8 slots for a capacity of 6. `lab` was not rerun, and a flapping link was not tried.

**Cost.** A real orphan for which no capacity is left waits up to 2 s longer after its front-end returns.
