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

The term that has just ended is still referenced then, and goes with the next. The threshold stays, for the active controller's latency.
That this also caused the 72 MB in `cpu-overload.md` is an inference: its number of terms was not recorded, and the trial on `lab` was not repeated after the fix.

The earlier guess, 18,000 extents, explains only 12 MB of a controller. In etcd they were 18,000 keys that repair rewrote one by one, and are now
[600 pages](log-bookkeeping.md#extent-pages). Whether that removes etcd's 71 to 76 MB is not shown: in the overloaded trial, the one member that lived long enough
went from 48 to 65 MiB of anonymous memory. `etcd-memory.md` explains its growth before its settings changed.

## `tests/lab/test_feared_failures.py`

Not reproduced. `replaced-tests.md` records only that the run was stopped after 70 s, beside lint and another cluster. That
does not show whether it hung.
