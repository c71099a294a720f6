# Routing a writer's work by progress

## Problem

Release 52dfffc lost data to a slow server. Its owner read far more than it could send, and its standby helped only when the
data was 6 s old. The copyset changed only when a node was late, and nothing was known of an idle node.

## Design

| Rule | Code | What it replaced |
|---|---|---|
| A process claims what it saves in 0.3 s plus two syncs, oldest ticks first | `log/window.py`, `readout/claims.py` | The base window, its urgency factor, the throttled logs and the shrinking read step |
| A writer takes ticks that have waited for the help delay if they are that much older than its own backlog, and takes overdue claims | `readout/capture.py` | The standby's five cases |
| The copyset is the first in the nodeset that is not clearly slower than the best | `log/completion.py`, `log/copysets.py` | Late counts, the avoidance timer and the link-draining check |

A probe that finds a disk busy still counts as progress. A node writes the oldest ticks first, so it can be silent toward one
writer for long while it works.

## First measurements

**All figures are from virtual time, and each is one seed.** Nodesets had three nodes. The scenarios are those of
`tests/simulation/test_sharing.py` and `test_overload.py`. The figures are those of the first version, with a help delay of 0.5 s.

| Case | Release | First version |
|---|---|---|
| One link carries a quarter of its need: peak unsaved age | 5.1 s | 1.8 s |
| One server loses 10 to 15% of its packets to the front-ends, with no control plane | 7.0 s | 1.7 s |
| A rack fails and returns with no spare capacity: most slots saved at once, with `slot_capacity` 2 | 6 | 2 |
| The same: peak unsaved age. The orphans now wait for the rack, and a longer outage loses them. | 1.9 s | 5.1 s |
| A rack loss at 50%, and one link at 35%: headroom | 1.1 s | 3.0 s |
| A rack loss among 18 servers at 55%: headroom (target 3.5 s) | 4.1 s | 4.2 s |
| The same at 85%, in a dump of 16 s (target 2 s: **missed, and worse**) | 2.1 s | 1.65 s |
| Two racks of four lose 15% of their packets, with `slot_capacity` 6: slot-seconds lost (**still a loss**) | 143 | 0, 2, 5 and 48 in four seeds |

The help delay, on the slow link. The same constant is the margin over the helper's own backlog, and a part of the claim timeout.

| Delay | 0.25 s | 0.5 s | 1 s | 2 s |
|---|---|---|---|---|
| Peak unsaved age | 1.3 s | 1.8 s | 2.2 s | 3.1 s |
| Duplicates | 0.4% | 0.7% | 0.8% | 0.8% |

0.25 s is best here, but is about one TCP retransmission, and this case has no CPU limit. [Separate machines](routing-on-separate-machines.md) later decided for it.

| Change | Case | Without | With |
|---|---|---|---|
| A window of 0.25 s, not 0.5 s (0.3 s was chosen) | A rack loss and a slow link | 0.7 s of headroom | 3.3 s |
| Round trips do not count as latency. They grow with the window, which then grew with them. | The slow link | 2.0 s of age | 1.6 s |
| Reads in flight count against the limit on rescued ticks | 150% of the links | 333 MB/s, 631 to 677 MB queued | 345 MB/s, 156 MB |

## Losses that sweeps and tests found afterwards

These are from virtual time. Each row compares the same seeds before and after its change.

| Fault | Change | Without | With |
|---|---|---|---|
| A helper's slot with slow storage was the oldest, so it filled the window and the helper's own slots overran. | A slot whose claim is twice as old as the window gets only what the others leave. The send limit is per nodeset. | 7.3 to 7.5 s of age on the other slots | 1.6 to 1.9 s |
| A slow disk makes progress, so an append queued there was never sent to a spare node. | It is resent after 0.5 s, if the writer has left that node. | 1.2 to 3.2 s | 0.8 to 1.6 s |
| Appends to a slow disk that a helper had overtaken still filled the owner's window, so a healthy owner saved nothing and was evicted. | They count only while no node has synced them. | 6 healthy moves in seed 81 | 0 |
| The owner reported as lost what its helper held in memory. The controller fenced it, and the helper's append was refused. The audit caught this. | No writer reports ticks that any writer holds or is reading. | 0.2 slot-s discarded in seed 28 | No violation |
| A lossy peer inflated a healthy helper's jitter allowance, and with it the help delay. Its reports also understated their claims' age. | The delay ignores the measured jitter, and claims age in transit. These two were measured only together. | Two lossy racks: a mean peak age of 3.5 s | 2.9 s |
| A read timed out after 5 s although its reply was arriving. One second of silence labelled all later overruns `frontend_down`. | Only silence times out. The label needs silence for half of the tick's wait, and no peer that can read. | 3.9 slot-s mislabelled in seed 3 | 0 |
| A standby that was cut off from a live owner spent its last capacity on duplicates, and a real orphan overran. | It turns to a slot with low headroom. | 2.0 to 2.4 slot-s lost | 0, with 2.8 s of headroom |
| A process finished the claims of a slot that it had given up while it began another. | Slots with claims count against the capacity. | 4 slots at once, with a capacity of 3 | 3 in 12 seeds |

A wrong guess: unanswered probes of idle nodes were thought to be missing from `unreachable_nodes`. They are there within 4 s.

Before the third change, 100 seeds of `slow_scenario` had no overrun while a writer with a lease had the spare rate, and no failed
audit. Five lost 0.3 to 12.5 slot-s. In each of them two racks were slow and the control plane was paused, so no third writer could be
added. Seed 3 loses 9.7 slot-s, against the release's 13.

## Real clusters

`lab` on an otherwise idle 32-core virtual machine, alternating with 738318d, which is the release plus the slow faults. Every
trial passed its audit and moved no healthy slot, and only `overload` lost data. The host was busy in some trials of both versions.
**One trial per cell is not enough to claim a ratio.** The first five rows had a help delay of 0.5 s, and the others 0.25 s.

| Benchmark | Figure | Target | Release | Now |
|---|---|---|---|---|
| `rack-loss` | Peak unsaved age | Within 10% | 0.72, 0.27, 0.86 s | 0.19, 0.18, **1.33 s** |
| `process-kill` | Time to resume | Within 10% | 0.016, 0.015, 0.24 s | **0.019, 1.29, 0.60 s** |
| `slow-server`, link | Peak unsaved age | 2 s | 3.7 s | 1.3 s |
| The same, disk | | 2 s | 0.16 s | 1.0 s |
| The same, CPU | | 2 s | 0.33 s | 0.48 s |
| The same, link, without the control plane | | 2 s | 5.4 s | 0.66 s |
| `loaded-rack-loss --roofline 400000000` | Headroom | 4 s | 0.2, 3.5, 2.7 s | **1.6, 1.5, 2.0 s** |
| `overload --roofline 200000000`, a dump of 10 s | Share of the roofline; slot-s lost | 90% | 80%; 648 | **78%**; 494 |
| `noise --duration 30s` | Duplicates | 5% | 2.9% | 4.3% |

The third trial of the first two rows had its fault inside the look-back, and so did the one of 1.29 s. Duplicates were 1 to 4%,
and 7.4% in the slowest `process-kill`.

## What stands in the way

- **CPU time.** A dump on `lab` takes 15 to 18 cores, against the release's 11 to 14, and 21 to 23 against 15 under load. The
  look-back takes about 1 s instead of 0.7 s, and a fault inside it is repaired that much later. It was not profiled. Each writer now has
  more peers and more storage nodes, and so more and smaller messages.
- **Duplicates at light load.** `process-kill` has 3%, against the release's 0.1%. Standbys probably help with a look-back that is
  late only because the whole machine is busy.
- **`loaded-rack-loss` and `overload`** miss their targets, and the first is worse than the release's median. The cause is not known.
- **Two lossy racks on a starved machine.** One of the first ten real trials lost data, at a load average above 100 on 32 cores. Three
  controllers in turn were starved, all of one slot's auxiliary writers were placed in the lossy racks, and a part of the loss was labelled
  `frontend_down`. Ten trials after further changes to the controller and the help delay, on a less busy machine, lost nothing.
- **Capacity.** An append that has been sent cannot be recalled, so a duplicate can still complete beyond `slot_capacity`.
- **Stale reports.** A report that waited in a paused controller's socket counts as new. In theory it can hide ticks that a writer
  holds in memory. This was not reproduced.

## Tests

The three tests of `tests/cluster/test_slow_servers.py` fail on 738318d: two lossy racks lose 49 slot-s, and the peak ages with a lossy
and a slow link are 4.7 to 7.7 s, against 1.1 and 1.5 s now. In `test_sharing.py`, the tests of stalled slots, of claims against the capacity
and of the full standby fail on the first version. The release meets the limits of the test of an unreachable spare node, so that test
does not reproduce the field's fault.

### Replaced tests

| Test in `tests/unit` | Change |
|---|---|
| `test_standby_shares_the_backlog_of_a_late_owner_only_when_headroom_is_low` | The boundary is the help delay. |
| `test_throttled_standby_shares_only_a_backlog_that_is_older_than_its_own` | The same cases and one more, on `select_help` |
| `test_dump_on_the_reserve_displaces_the_run_and_is_read_only_by_the_owner` | The standby now helps, with exactly the dump's unclaimed ticks. |
| `test_copysets.py` | `is_overdue` and `disk_s` stand for `late_count` and `late_time`. The assertions are the same. |

| Other test | Change |
|---|---|
| `test_without_spare_capacity_runs_are_refused_and_the_gaps_are_exact` | It required standbys to save beyond their `slot_capacity` until the eviction, which is now a fault. It requires the gap to start within 0.5 s before the power loss. |
| `test_standbys_save_what_a_slow_link_cannot_and_no_other_slot_is_affected` | The first help must come within 1 s of the fault. Before, its ticks could be 1.5 s old. |
| `test_standby_avoids_a_spare_node_that_it_cannot_reach` | Renamed. It also checks `unreachable_nodes`, and has a second case for a preferred node. |
