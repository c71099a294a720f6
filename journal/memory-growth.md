# Memory growth in chaos, and a `lab` test without a result

## A storage node

`bench chaos --profile small --load 0.1 --faults 40` ran once on commit 52dfffc, on a shared machine, with each sample of
resident memory logged. Storage nodes rose from about 45 MiB to as much as 280 MiB, and fell back to 50 to 60 MiB within
seconds, several times in 25 s. For example: 45, 224, 119, 177, 56, 173.

So it is a sawtooth and not a leak. That fits the pool of receive buffers, which is emptied every 3 to 12 s. The check
compares the minima of two quarters of the trial, and in so short a trial one tooth can fill a quarter. The check itself
did not fail in this run, so the earlier growth from 52 to 138 MB is explained only by this likeness.

`--load 0.25 --faults 50 --seed 7` then ran once on each side, with the heap's mappings sampled too. On 52dfffc the heap stayed at 10 to 19 MiB while
the process reached 216, so the rest was mapped buffers, of three kinds:

| Buffers | Fix |
|---|---|
| The data of a backlog, which waits for the disk | None. It is live, and limited to 512 MiB. |
| Free ones, which a busy process unmapped only every 12 s | Every 3 s, it unmaps those that it has not used since the last time. |
| 8 MiB of staging for each of four commit threads, kept from its first use | They come from the pool. |

The median sample fell from 64 to 47 MiB, and the level after the last dump from about 53 to 46. The peaks are the same, 216 and 228 MiB, and both trials passed
the check. A trial of 50 faults has three or four samples in a quarter, so a backlog that spans them can still fail it.

The first trial failed for another reason, which was not examined: slot 4 lost 3.58 s of `raw` as `storage_lost`.

## A controller and etcd

A chaos trial on `lab`, on a machine so overloaded that it had over 30 terms, showed two controllers growing steadily from 85 to 215 MiB. The cause is
garbage. A term's reconcilers form reference cycles, and the control plane's collection threshold of 50,000 gave about one young collection per term
and no full one. On `small` with 600 slots, the active controller was paused 30 times:

| Code | Resident MiB of the three controllers | Terms in one controller's memory |
|---|---|---|
| Before | 67, 74, 67 to 129, 92, 145 | 9 and rising |
| A full collection when a term ends | 74, 67, 67 to 92, 90, 87 | 2 |

The term that had just ended was still referenced then; see the next section. The threshold stays, for the active controller's latency.
That this also caused the 72 MB in `cpu-overload.md` is an inference: its number of terms was not recorded, and the trial on `lab` was not repeated after the fix.

The earlier guess, 18,000 extents, explains only 12 MB of a controller. In etcd they were 18,000 keys that repair rewrote one by one, and are now
[600 pages](log-bookkeeping.md#extent-pages). Whether that removes etcd's 71 to 76 MB is not shown: in the overloaded trial, the one member that lived long enough
went from 48 to 65 MiB of anonymous memory. `etcd-memory.md` explains its growth before its settings changed.

## Bursts on `lab`

Three trials with the trigger failed the check: a controller grew from 102 to 189 MB, etcd from 81 to 164, and a replica from 169 to 298.
None is an unbounded leak. Everything below ran once, on a shared machine at a load average of 100 to 200.

**The controller** had two causes, found by counting its objects on `small` with 600 slots.

- The term that had just ended stayed until the next one ended. The earlier guess, timers and replies, was wrong: the controller kept the
  cancelled task, and so its traceback. That was 130,000 to 480,000 of about 1.5 million allocated blocks. It now drops the task, and
  `test_term_memory.py` requires every ended term to be freed.
- Most of the rest is live: 41,000 to 60,000 extents that were not yet trimmed, with their copysets, and up to 10,000 leases. After the faults,
  one controller's blocks fell from 1.28 to 0.63 million, but its resident memory stayed at 130 MiB. Sharing equal copysets was not built.

**The replica.** The first guess was httpx's reference cycle between a response and its stream. That is real and is fixed, but a replica on `lab`
still went from 162 to 320 MiB, in steps. Five variants then ran side by side on `small` at 4 MB/s, through five pauses of all API servers:

| Variant | Anonymous MiB at the start, and after each pause |
|---|---|
| Unchanged | 76, 88, 114, 98, 134, 120 |
| A full collection every second | 80, 97, 85, 96, 116, 132 |
| `malloc_trim` every second | 61, 54, 58, 68, 88, 91 |
| A fixed mmap threshold of 1 MiB | 52, 52, 52, 53, 53, 52 |
| One arena (chosen) | 55, 58, 51, 49, 47, 49 |

So each request's thread grew another of glibc's arenas. The threshold would make the program's own large arrays fault on each allocation.

**etcd** keeps its Raft entries in memory. Five minutes on `lab` wrote 98 MiB of them: 39 of extent pages, 37 of slot records and 15 of the
trigger's checkpoints. A single member that was given 21,000 entries of 10 kB levelled off at 113 to 135 MiB with `snapshot-count` 5,000, and at
84 to 87 MiB with 500. It is now 1,000. But etcd 3.4 always keeps 5,000 more, and a trial on `lab` spends its few minutes filling those: members still went from
about 51 to 162 or 187 MiB over a whole trial, **so they can still fail the check.** Smaller records would help. Compression was rejected, because
backups hold each value as JSON text.

The check needs eight samples of a process. A trial of 100 faults on `lab` took five, so `resources` was empty and nothing was checked.

## `tests/lab/test_feared_failures.py`

Not reproduced. `replaced-tests.md` records only that the run was stopped after 70 s, beside lint and another cluster. That
does not show whether it hung.
