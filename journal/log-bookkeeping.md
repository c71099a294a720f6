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

### The other commits

| Commit | What could exceed etcd's limits | Bound | Test, which fails on 52dfffc |
|---|---|---|---|
| Store recovery | 10,000 remembered losses, with the slot's record | The record first, then 1,000 missing losses at a time. The recovery's marker stays until the last. | `test_store_rollback.py`: `the transaction has 10002 operations` |
| `declare-lost` | One range of ticks can cover any number of keys, so a limit on ranges is none. | `limit_extent_changes` | `test_storage_repair.py`, with the limits divided by 200: `241 operations` |
| Repair | 1,000 changes in 1,000 different pages exceed 8 MiB. | The same: the changes lie within 1,000 consecutive extents. | The same. There 52dfffc is only too slow, because it commits one extent at a time. |
| Any new loss | It also rewrote every entry of the log that overlapped or touched another. | It changes only the entries that it touches. | None |

### The other quadratic operations

Each of these scanned a whole log for every record or range, and now uses a binary search: a reader's next record, the search for overruns,
`verify`'s check of a block, an archive file's next gap, a follower's available ranges, `store restore`'s missing losses, repair's assessment, and a
storage node's damaged ranges. `test_large_logs.py` counts the lines of all but the archive file's and the restore's, and runs them on 100,000.

Linear was not enough where one call blocks the controller. With 100,000 final extents and as many losses, a commit of one more extent took 0.45 to 0.52 s
of CPU time, and now takes 0.04 to 0.08 s, because a decision skips the final part and the losses are resolved once for each change. Repair assesses
1,000 extents in each work item, and keeps one record for all parts with the same holders.

### A horizon for each decision

A decision was still linear in the *undecided* backlog. It now examines about 1,000 entries of each input from the final tick on, and as many after the last
committed extent (`log/horizon.py`). With the first range alone, a hole that waits for a dead node would have stopped all commits 1,000 extents later, and
with them repair. A cursor that sweeps the whole log was rejected, because it needs state between decisions. The price is that a retired lease stays listed while
any tick is unexamined. A property test requires the same final log with a horizon of 1 to 3 entries as with none; it passed 4,000 examples.

CPU time with 100,000 undecided extents and as many gaps, for the first three decisions, at a load average of 200:

| Step | fa5aa5b | Now |
|---|---|---|
| One decision | 2.94, 2.68, 2.68 s | 0.048, 0.049, 0.039 s |
| Applying its commit | 0.09 s | 0.08 to 0.11 s |
| Merging one cumulative report of that size | 0.12 to 0.13 s | 0.11 to 0.15 s |

The last two are still linear. Each stays far below the 0.6 s after which a controller loses its term. No such backlog ran on a cluster.

## Extent pages

With 600 logs of 30 extents, one extent per key took 18,000 keys and 3.5 MB in etcd, and 12.1 MB in each controller. Pages take 600 keys, 0.54 MB and
3.6 MB. A key of version 2 is read in place as a page of one, so the upgrade converts nothing. [Repair](repair-throughput.md) has its own entry.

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

- `test_file_disk.py` recognizes the staging buffer by its size instead of its type, because it now comes from the pool. The limit is the same.
- `test_replication.py` expects the list of eligible targets instead of the one that a hash chose.
- The tests of a newer backup and token cache use format version 4 instead of 3.
- `test_archive_finality.py` expects the awaited range instead of its slot.
- In `test_races.py`, a silent owner keeps its lease for 3 s by design, so 53c6a88's 2 s cannot count from the power loss. The 5 s stay.
  Three limits of 2 s are added: from the retirement to the fence, from an owner's exit to the fence, and on the unsaved age.

## `test_flipped_byte_then_owner_death`

On 52dfffc, with the cluster on one core, the third trial failed. The controller logged `copies_repaired`, but `get events` did not
list it within 60 s. `TermStore.record_event` never repeated a commit whose outcome was unknown. That is the likely cause. Events now go through
[an outbox](control-plane-history.md#outages-and-events).

## Archive plans that follow changes

Each pass of the archive planned all logs, and `_PLANNED_LOGS_PER_S` spaced the passes. Planning only the logs that changed gains nothing: in a run, all
of them change with every report. But that growth is predictable, so the planner computes the tick at which the next file reaches its end or its size, and
a cell reuses its plan until then, for at most 10 s. Logs that do not keep up are watched instead. The run controller asks once a second, and at once
when an archiver's state changes. Asking only after the last planned file was wrong: a plan has one file of each log, so a run's files alternated
with a dump's, and `test_dump_is_readable_from_its_capture_until_its_release` failed in three runs of three.

`test_archive_plans.py` compares each answer with a new plan of all logs, through a stall, a dump and a stop. It allows 2 plans for 36 requests in a steady
run, and none for 20 requests between runs. The gain in CPU time was not measured on a cluster.

## What is not in the work queue

The reconciler of archive copies and `release` yield to the event loop themselves, because they await etcd or raise a refusal. [Repair](second-failure.md)
and the archive's planner list all slots once, at the start of a term.

## Compatibility

`tests/cluster/upgrade` starts on the servers' directories and etcd keys of 52dfffc. etcd's own files are left out, because they depend on its version and
on the members' addresses. Real connections between 52dfffc and this code were refused in both directions, with both versions in the message.

The command line of 52dfffc ran 21 commands against this code. Only `store backup` failed, since it refuses a backup of format version 3. A comparison of the
OpenAPI documents found that an alert's reply had become nullable, which an old client could not have parsed during an outage. That was undone. The
changelog lists the other null figures.
