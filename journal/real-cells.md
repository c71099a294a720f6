# Several cells on real clusters

All figures are from a shared machine with 32 cores, at a load average of 100 to 300 unless stated.

## A cheap cluster with two cells

| Option | Result |
|---|---|
| The `two-cells` profile: 752 slots on 16 servers, with fragments and flushes of 0.25 s | 2.6 cores in a run, too many for CI's 2. Every test in `tests/cluster/cells` passed on it once. At a load of 190 to 220, two then failed while their controllers were starved: the row loss before its fault, and `declare-lost` because `storage_unreadable` never appeared. The second is not explained. |
| `small`, with `MAX_CELL_SLOT_COUNT` lowered to 12 in every process | Chosen for the tests. The profile stays for `runctl bench`. |

The promise check and 44 existing tests of older stores, alarms, health, cold starts and the archive also ran once on `small` with two
cells. One failed: the alarm of one lost server did not become a notice. That cell could then not survive a rack's loss with its own
servers, which is `at_risk` by design.

## A cell without a controller

| Request | Before | Now |
|---|---|---|
| `get slots`, `describe`, `/metrics` | Failed for all slots | That cell's slots are `unknown`, with the owner and final ticks from etcd. The reply takes the call's timeout of 2 s. |
| The ticks of a run or dump | All were `unknown` | Only the record's cells are asked, and only the silent one's ticks are `unknown`. |
| Followers | One circuit breaker | One for each cell, and one for the run controller |
| The archive's backlog | Left the cell out | Keeps its last report, whose age grows. After a change of run controller the bytes lack that cell, but its alarm stays. |

## Queries in a failover

After a row loss on `two-cells`, no cell answered `GetSlots` within 2 s. Each key of a query queued the next, so it waited for the
whole backlog once per key. `map_keys` now queues all keys at once, and a unit test bounds the wait. Repair and archiving queue
[32 keys at a time](bugs/repair-pass-waits-for-each-log.md), because their key counts have no bound.

The real cluster showed **no gain**. In three alternating trials, the slowest `get slots` took 6.2 to 6.4 s, client retries included,
with and without the change. The controller got 27 to 48% of a core, and spent it on reports, leases and assignments. At a load of 35 and with the
change, the slowest took 1.9 and 1.2 s in two trials, and none failed. The old code was not run at that load.

Also at that load, one trial of `runctl bench row-loss --profile two-cells --set dump.duration_s=6` lost nothing and moved no healthy
slot. Its peak unsaved age was 0.35 s, `promotion_s` 4.1 and `settle_s` 3.9.

## Chaos

`runctl bench chaos --profile two-cells --faults 100` with seeds 102 and 103 lost nothing, moved no healthy slot and passed the audit.
The peak unsaved ages were 3.8 and 7.0 s. **Both trials failed the memory check:** etcd grew by 98 to 104 MiB, to 207 to 226 MiB, and
the limit is 64 MiB. Its database had 10 MB early in the second trial. The cause is not known ([etcd's memory](etcd-memory.md)).

100 faults on `small` with two cells (seed 105) passed every check, with a peak unsaved age of 2.2 s. Seeds 101 and 104 on `two-cells`
were stopped for lack of time, and have no verdict.

## The smaller workload hides a fault

With the test changes of 9085350 reverted, the seven tests ran once on 752 slots, on ten workers beside five other cluster tests. Six passed.
`test_row_with_all_active_controllers_is_lost_in_a_dump` failed after 8.2 s without seeing the moves: no controller answered `GetSlots` within 2 s.
The reason for the smaller workload was also wrong, because CI has 32 cores. The query has since been [fixed](bugs/slot-queries-starve-in-failover.md), and the workload restored.
