# A partitioned server saved more slots than its capacity

**Found by** an independent model tester on `lab`.

**Symptom.** Around a rack's partition, its servers saved up to 14 slots at once for about 1 s, with a `slot_capacity` of 8.

**Cause.** A server that is cut off hears no owner, so it leads in all its standby slots. After 7 s, each had low headroom, which admits it beyond the capacity while the server's own slots
keep up. Those were blocked, and so did not count as late. When the partition ended, it read all of them before the owners' reports arrived.

**Fix.** No slot is admitted beyond the capacity while its front-end is unreachable, or for 2 s afterwards.

**Test.** `tests/simulation/test_partition_capacity.py`, in which partitions of 9 and 14 s gave 8 slots for a capacity of 6. `lab` was not rerun, and a flapping link was not tried.

**Cost.** A real orphan for which no capacity is left waits up to 2 s longer after its front-end returns.

## The exception for ticks that are about to leave the ring

Commit 71c5452c added this exception to `slot_capacity` in `docs/configuration.md`, and a review asked whether that weakened a promise.

- **Release 0.3.0 had it.** Commit 881f720d added it with its test. That release's `docs/architecture.md` described it under "Sharing a slot", and
  its `docs/configuration.md` omitted it. The two pages now agree.
- **It prevents a loss.** In `test_standby_without_room_still_saves_ticks_that_are_about_to_leave_the_ring`, every server is full, and a rack
  loses power while the control plane is paused. The table has that test's scenario, with a capacity of 2.

| Code | Most slots of one server at once | Lost slot-seconds |
|---|---|---|
| 0.3.0 | 3 | 0 |
| 0.3.0 without the exception | 2 | 48.6 |
| 0.3.1 | 3 | 0 |
| 0.3.1 without it, for standbys and proxies | 2 | 48.5 |

Proxies are new in 0.3.1, and follow the same rule. With the exception removed for standbys only, they took over and nothing was lost.
The bug above was the use of the exception for slots that were in no danger.
