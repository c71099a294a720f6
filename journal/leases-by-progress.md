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
| "Hears most writers" counts only writers that send heartbeats | Two lost racks of four are half of all writers, and that is when a grant is needed. |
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
reports. Few are kept until the CPU cost of those reports is measured. Nothing here was measured on real machines.

## Not finished: the branch `larger-nodesets`

Nodesets still have `replica_count` + 1 nodes, and `LatenessMonitor`, the limit on slow racks and nodeset changes for slowness remain.
The branch has five nodes, the conditions `servers_slow` and `storage_bypassed`, three stricter checks, and
`tests/simulation/test_leases.py`. Seven of that file's eight tests passed on one seed with the writers' routing. Six fail on 0.2.0,
where two lose data: 7 slot-seconds when both writers fail before an old alert, and 50 with a dead and a full node. Its test of the
delivery of leases within 0.5 s passes on 0.2.0 too. These failures keep the branch out:

| Failure | Cause, or what is known |
|---|---|
| Three scripts of `test_storage_repair.py` lose more data | When a whole copyset fails, writers must save its ticks again from the ring. They learn of it only from an assignment, which the immediate change of a three-node nodeset happened to cause. With more nodes none is sent in time. `AssignmentPublisher` must send one when a storage node fails. |
| `keep_declaration_while_a_retired_lease_is_undecided` | It unpacks three nodes. |
| A standby's cut links to spare nodes are not reported within 4 s | Probably because an unanswered probe of an idle node does not put it in `unreachable_nodes`. |
| `wait_for_moves` with a limit of 4 s fails both cases of `test_slots_leave_a_server_that_sends_heartbeats_but_cannot_capture` | The writer took 1 s to report its fault, and the eviction timeout follows. This ran before the writers' routing. |

Auxiliary writers prefer racks other than those of the slot's writers, but know nothing else about a rack. With two lossy racks, one
can be placed in the second, and data can still be lost. An auxiliary writer that works but is slow is not replaced.

## Replaced tests

| Test | Change |
|---|---|
| `test_eviction.py` | Rewritten for the new rules. Two unreported writers get an auxiliary writer instead of an eviction, and the backoff applies to it. After a shared fault, the eviction comes one observation later. `test_writer_that_is_late_only_at_observations_seconds_apart_is_not_evicted` is new; it uses the new class, so it was not run on 0.2.0. |
| `test_standbys.py`, `test_nodesets.py` | The same assertions through the incremental classes. The bandwidth test moved from `test_slot_placement.py`. |
| `test_saturated_disk_beside_idle_ones_keeps_its_nodesets` | It allowed no new epoch. It now allows auxiliary leases, and still no new epoch of an owner or standby. |

`kill_owner_while_store_commits_are_slow` with seed 2 lost 0.5 slot-seconds once, before transitions had their direct path. It passed
after the rebase that brought that path, which also reorders the seed's events. The cause was not established.
