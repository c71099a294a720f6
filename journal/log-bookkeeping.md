# Bounded commits, and decisions on demand

## Faults

| Row or seed | Cause and fix | Test | On 52dfffc |
|---|---|---|---|
| 62 | A decision had no size limit. It now commits up to 1,000 changes of each kind per log, keeps the retired leases, and continues. An exception in a work item raises `controller_error` and is retried. | `test_large_logs.py`, `test_work_queue.py` | `the transaction has 20003 operations` |
| 63 | Several functions sorted one list for each element of another. They now sweep once, or query a `TickSet`. | `test_large_logs.py` counts executed lines, and decides 100,000 extents and gaps | 30 times the input takes over 33 times the lines |
| 65 | The timer started when the controller wanted a fence. It now starts when the node is asked or is down, and the lease must need that node. | `test_unfenced_slots.py` | The advice appears in both scripts that forbid it |
| 240442 | A cold start adopted a lead of 0.6 s. The front-end then ran further ahead, and writers inferred the ring's start without subtracting that possible lead. | `test_cold_start_clock.py` | `is still in the ring` |
| 145571 | Already fixed. It needs a look-back, whose age is low while its headroom is negative: scripts with only a run did not reproduce it. | The same file | Passes; fails on 2afd7fd |

Splitting one decision over several transactions was rejected: a crash between them leaves losses above the final tick, where a
new lease may append.

Still unbounded: the commits of repair, of `declare-lost`, and of the losses that a store recovery restores. They run outside the
work queue, so over 10,000 changed keys of one slot still end the controller. Repair's assessment is still quadratic. Each partial
decision is linear in the whole backlog, so 100,000 gaps take 100 such decisions.

## Work per event

`python -m tests.simulation.work_counts 240`, on virtual time, as 52dfffc / now:

| Event | Decisions | Slot keys written |
|---|---|---|
| Start | 320 / 0 | 160 / 0 |
| Stop | 816 / 667 | 320 / 320 |
| Dump | 1,416 / 906 | 640 / 480 |
| Start while the previous run is not archived | 640 / 320 | 640 / 160 |
| Steady minute | 888 / 534 | 800 / 320 |
| An owner's exit | 480 / 480 | 720 / 720 |

A hole that nothing requests is now closed only when a reader, the archive or another commit needs it. The archive awaits a final
tick once, instead of requesting a commit in each pass. The changes were not measured separately. Single CPU timings on a busy machine
went both ways, and show no gain. A stop writes one key per slot, but two where a run and a look-back share a stream.

## Replaced tests

- `test_archive_finality.py` expects the awaited range instead of its slot.
- In `test_races.py`, a silent owner keeps its lease for 3 s by design, so 53c6a88's 2 s cannot count from the power loss. The 5 s stay.
  Three limits of 2 s are added: from the retirement to the fence, from an owner's exit to the fence, and on the unsaved age.

## `test_flipped_byte_then_owner_death`

On 52dfffc, with the cluster on one core, the third trial failed. The controller logged `copies_repaired`, but `get events` did not
list it within 60 s. `TermStore.record_event` never repeated a commit whose outcome was unknown. That is the likely cause. Events now go through
[an outbox](control-plane-history.md#outages-and-events).

## Written, but not merged

The branch `bulk-repair-and-extent-pages` has these. None has been measured on a real cluster.

- Repair in bulk for each pair of nodes, with bounded commits and a linear assessment. It and the archive planner use the work queue.
- Format version 3: pages of up to 128 extents per key. A key of version 2 is read in place as a page of one. It still needs an
  upgrade test from data of 52dfffc, `docs/formats.md` and the changelog's steps.
- Version 2 of the daemons' protocol, while front-ends keep version 1. Until it is merged, daemons of 0.2.0 and 0.3.0 do not refuse each other.
