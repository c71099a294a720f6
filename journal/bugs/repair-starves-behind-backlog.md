# Repair starved behind a saturated controller's backlog

**Found by:** [`bench triggers` on `lab`](../triggered-capture.md#on-lab), which still lacked copies 107 s after a rack had returned.

**Cause:** After a rack's loss, a controller of 600 slots with trigger streams has 2,000 to 3,000 queued items for as long as leases change. Repair ran only from the oldest-first budget, so it got 32 keys
for each round of that whole backlog, and a pass needs dozens of such turns. A temporary count of the items by handler showed no repair item in 45 s. The queue's test had a backlog of 100.

**Fix:** Repair gets a tenth of the time that reports and other items have taken in each iteration. An item that takes longer is charged to the next ones.

**Test:** `test_repair_gets_a_tenth_of_the_time_beside_a_backlog_of_thousands`. Without the fix its share is 0.1% and 1.2%.

Each figure is one trial with the benchmark's triggers, in which the controller's rack fails for 16 s. `lab` ran on a machine that ran nothing else, the other cluster on a busy one.

| Cluster | Figure | Before | After |
|---|---|---|---|
| 600 slots on 16 servers, 8 cores | The first missing copies are repaired after | Not in 90 s, in two trials | 15 s, in two trials |
| `lab` on 22 cores | The longest pass | 29.7 s | Under 1 s |
| | Health returns for good, after the fault | About 65 s | About 25 s |

**Cost:** While a saturated controller has repair to do, everything else takes up to a tenth longer. This does not remove [the overload that persists](overload-persists-near-saturation.md).
