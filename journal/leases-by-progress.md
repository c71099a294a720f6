# Leases by progress

## Problem

Release 0.2.0 had one remedy for a slot in trouble: eviction after 3 s. A slot that lost both writers waited 4 s. A live owner was
evicted for late reports, so each false eviction had added an exception to `earliest_failure_time`. Every change planned all slots
again, and one rack's standbys could all be in one other rack.

## Decisions that hold

| Decision | Reason |
|---|---|
| An auxiliary lease is granted on suspicion | It needs no fence and is not a move, so a wrong grant costs little. |
| A live owner goes only after others have saved 90% of its slot for 3 s, and keep up | No rule has to guess who is slow. The limit on overdue writers and the cause `STALLED` are gone. |
| An owner that works also stays while its process saves over 10% of all its slots, or its helper has a backlog | With the first rule alone, an overload moved 1 to 2 slots per trial on 18 machines, and 3 in `test_standbys_relieve_a_slow_server_after_a_rack_loss`. A saturated process can leave one slot entirely to its standby. |
| Nodesets have five nodes, and none changes for slowness | `LatenessMonitor`, the limit on slow racks and the comparison of sync latencies are gone. They had caused 694 epochs in 30 s on 18 machines. |
| One owner's slots get distinct standby processes | See the comparison below. |
| "Hears most writers" counts only writers that send heartbeats, and half of them suffice | Two lost racks of four are half of all writers, and that is when a grant is needed. |
| Silence still does not count while the controller hears nobody | Otherwise the first heartbeat after a partition would evict all other writers. |
| A ledger tracks capacity by slot, and each slot is a work item | A promotion edits one record. Only a new term, a new configuration, a drain or `rebalance` visits all slots. |

The first standby search stopped only at a process without any drawback. On a nearly full cluster of 864 processes it made 443,156
checks for 6,200 slots. Searching by row, then by rack and then without a reservation needs under 49,600.

## Nodesets of 3 and 5; few and many standby processes

These are from `tests/simulation/loaded_dump.py` on virtual time, with an early version of the writers' routing by progress. 18 servers
in six racks have links of 100 MB/s, except two with 25 MB/s. 72 slots offer 180 MB/s for 10 s after a look-back of 5 s, and one rack
fails. Each cell has seeds 0, 1 and 2. No trial lost data.

| Nodes | Pairs of owner and standby process | Least ring headroom, s | Link traffic over the minimum | Moves of live owners |
|---|---|---|---|---|
| 3 | 39 | 0.52, -0.10, 0.90 | 1.11, 1.08, 1.08 | 0, 1, 0 |
| 5 | 39 | 1.09, 1.39, 1.98 | 1.03, 1.07, 1.02 | 0, 0, 0 |
| 5 | 72, without the preference for partners | 1.77, 2.12, 2.51 | 1.03, 1.03, 1.07 | 1, 0, 0 |

Five nodes gain 0.6 to 1.5 s of headroom. Many standby processes gain another 0.5 to 0.7 s, for 1.8 times as many pairs that exchange
reports. The design had asked for few, to save those reports. 18 separate machines decided it, with a rack loss at 80% of plain TCP:

| Comparison | Result |
|---|---|
| Three nodes, and five | The flow was 61% of plain TCP with three, measured at an offered 55%, and 86% with five. |
| Few standby processes | 1.5, 1.9 and -0.7 s of headroom; the last trial lost data |
| Many | 2.8 s, in one trial |

The CPU cost of the additional reports was not measured. Five nodes cost a third to two thirds more fences, which exceeded the budget
of `test_work_budget.py` by one. The first slot's fence used to overtake the other slots' checks; it now follows them and shares their request.
A fence needs four answers of five, so with fewer than five power rows a row's loss can leave gaps pending. Limiting a nodeset to one
node per row would avoid that, but trades a delay for a loss, and was rejected.

## Auxiliary writers

All figures are from virtual time, on the servers and slots of `small` with `slot_capacity` 6 and a dump of 100 MB/s.

| Case | Change | Without | With |
|---|---|---|---|
| Two racks of four lose 15% of their packets: slot-seconds lost | Nodesets of four instead of three | 0, 2, 5 and 48; 117 on 0.2.0 | 0 in every seed |
| The same: lease changes with an auxiliary writer in a lossy rack, in three seeds | Racks ranked by how often their processes were behind | 7, 3 and 1 | 0, 6 and 3 (no gain by itself); 0 in eight seeds with the next row |
| The same: peak unsaved age in eight seeds | A dump does not return to a node that it has left | 2.0 to 3.4 s | 2.0 to 2.4 s |
| Both writers fail in a look-back, while every process is behind: time to the next lease | A slot without a working writer takes any process with room | 2.95 s | Under 1 s |
| Three of a nodeset's four disks drop to 3 MB/s | The auxiliary writer uses its own process's nodeset | 7.5 slot-seconds lost, headroom -43 s (one seed) | None lost, 6.9 to 7.9 s; the nodeset's two slots move |

The late leases with two lossy racks were probably a symptom. With three nodes, a writer in a good rack often had no good copyset
either, so it was behind and did not count as a candidate. With four, the first lease comes 2 to 3.5 s after the fault. The auxiliary
writers that still went to lossy racks belonged to slots of healthy owners. Such an owner kept a lossy storage node for seconds and
returned to it 10 s later, so its rack was behind as often as the lossy ones, and the peak age was 2.3 to 5.8 s. Resending the appends that
wait on a node that the writer has left removed most of that, and not returning removed the rest.

An auxiliary writer is replaced when the slot's unsaved age has not fallen by 1 s in 3 s. Being behind is not enough, because a
writer that catches up at 1.5 times the slot's rate is behind for many seconds.

When both writers lost power on a real `small` cluster, the slot resumed after 0.56 to 0.64 s in five trials, on a busy machine.

## A whole copyset fails

A real cluster could not verify a run after two servers with one copyset had lost power 2 s apart. The first guess was that the
writers got no assignment. That is a real defect, which a change of nodeset had hidden, but that trial's writers had their assignment.
Readers learned of the new copies only from repair, which waited for the failover to end. Now the failure of a storage node checks the slots
that may have data on it, and a layout with an unavailable extent lists the log's other nodes. Sending every writer an assignment was
simpler, but visits all slots at each failure in a cluster that has two dead nodes.

## Sweeps

2,759 seeds of `scenario.py`, three sevenths of them with the mixtures `standby`, `fencing` or `repair`, found nothing. They left out the seeds with
300 slots, and had a help delay of 0.5 s. Of 60 seeds of `slow_scenario.py`, three lost 1 to 10 slot-seconds, each with two slow racks and no
control plane, and none while a writer with a lease had the spare rate. Seed 50 moved two slots of a healthy owner, which saved nothing for 6 s
while it helped a slot whose copyset had a slow disk and a slow CPU. That seed passes with a help delay of 0.25 s, but the cause was not established.

The real test of row 86 failed once in 21 runs, with 0.5 s of negative headroom and no loss. The machine's load was about 150, the
controller gave up its term for lack of CPU time, and the grant took 1.7 s.

## Tests on 0.2.0

| Row | Test | On 0.2.0 |
|---|---|---|
| 84 | `test_auxiliary_writers.py` | Its fault loses 117 slot-seconds. The file itself needs the new role. |
| 86 | `test_owner_and_standby_lost_just_before_an_alert_with_2_s_of_headroom_lose_nothing`, and the first test of `test_leases.py` | Both lose data. |
| 87 | `test_standby_that_reaches_only_one_copyset_is_reported_with_its_links` and the test after it | Health does not show the cut, and a fragment waits 15 s. |
| 88 | `test_dead_node_and_full_node_in_one_nodeset_lose_nothing_without_a_control_plane` | 50 slot-seconds are lost. |
| 90 | `test_changes_of_leases_reach_all_writers_within_half_a_second_when_a_rack_fails_and_returns` | It passes. The field's delay came from a controller that was short of CPU time, and that version's simulation cannot charge for work items. The limit on slots is in `test_sharing.py`. |
| 91 | `test_writer_that_is_late_only_at_observations_seconds_apart_is_not_evicted` | The same observations, given to the old class, evict the writer at the third. |

## Replaced tests

| Test | Change |
|---|---|
| `test_eviction.py` | Rewritten for the new rules. Two unreported writers get an auxiliary writer instead of an eviction, and the backoff applies to it. After a shared fault, the eviction comes one observation later. `test_writer_that_is_late_only_at_observations_seconds_apart_is_not_evicted` is new. |
| `test_standbys.py`, `test_nodesets.py` | The same assertions through the incremental classes. The bandwidth test moved from `test_slot_placement.py`. |
| `test_lateness.py`, and the slow node of `test_impaired_node_is_replaced` | Deleted with the mechanism. `avoid_slow_disk` still requires that a slow disk gets no data. |
| `test_nodesets.py` | The same cases on five nodes. A dead node without a replacement is dropped only if a spare remains. |
| `test_standbys_of_each_rack_are_spread_over_all_others_with_one_process_per_owner` | It requires distinct processes instead of one. The spread over racks is unchanged. |
| `keep_declaration_while_a_retired_lease_is_undecided` | Its nodeset now has all four nodes, so two failures retire no lease. A move does. The assertions are the same. |
| `test_saturated_disk_beside_idle_ones_keeps_its_nodesets` | It allowed no new epoch. It now allows auxiliary leases, and still no new epoch of an owner or standby. |

`kill_owner_while_store_commits_are_slow` with seed 2 lost 0.5 slot-seconds once, before transitions had their direct path. It passed
after the rebase that brought that path, which also reorders the seed's events. The cause was not established.
