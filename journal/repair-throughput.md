# Repair at the disks' rate

## Problem

Commit 52dfffc copied one extent per request, gave each log one target by a hash, and rested each disk for half of the time.
Writers that share a slot make about one extent per second and log, so a rack's loss in a dump leaves thousands.

## Method and roofline

`tests/cluster/storage/measure_repair.py` runs `small` with each of its 8 disks limited to a fixed write rate, on tmpfs. A dump of
22 s offers 60% of what they can save, and a rack fails 1 s before its end. The time counts from the end of the 5 s that repair waits for
a restart, until etcd lists no extent on that rack. The roofline is the write rate of the 6 remaining disks. Reads are not limited.

All trials shared 32 cores with other clusters, at load averages of 40 to 240, so they are indicative. The lowest figures of the new code
are those at a load above 230. None ran on separate machines or on real disks.

## Steps

Each figure is one trial's share of the roofline, with disks of 30 MB/s.

| Code | 24 slots | 240 slots |
|---|---|---|
| 52dfffc | 13, 14, 17, 16% | 12, 9, 9% |
| Many ranges in a request and in a sync, reads overlapping with writes, and no rests | 33% | |
| Idle nodes take the next batch, and long ranges are cut | 40, 56, 48, 51, 39, 62, 43% | 52, 53, 49% |
| No capacity measurement during a repair | 77, 72, 69% | Void, see below |

- With a hashed target, the busy slot's 30% of the data went to one disk while five were idle. Now a batch is a third of a node's share of
  what is queued, at least 8 MiB. A fixed size would cut a day of one log into hundreds of thousands of extents.
- A timeline of the transfers showed single commits that took 0.56 or 1.12 s too long, which is one or two times 16 MiB at the disk's
  rate. The first guesses were a lost SYN and the start of a new log file. The capacity monitor measures disks whenever capture is light,
  and so it did during a repair, which also understated their rates. It now counts what the storage nodes write. The last row also
  has nodesets of five, which landed at the same time and spread the sources, so its gain is not that change's alone.
- The script first listed the extents once. In six trials with 240 slots the dump had not settled by then, so the list was incomplete: they gave 51%, 9% or nothing.
  It now collects them throughout, and a late settlement counts against repair.

## Result

Alternating, with the final code:

| Case | 52dfffc | Now |
|---|---|---|
| 240 slots, 30 MB/s: about 740 MB | 6, 8, 11%: 63, 51, 39 s for 378 to 538 extents | 70, **28**, 69%: 5.9, 14.5, 6.0 s for 1,311 to 1,935 extents |
| 24 slots, 100 MB/s: 1.8 to 2.5 GB | 9, 13, 17%: 37, 23, 18 s. The first trial lost 13 slot-seconds of its dump. | 72, **31**, 67%: 5.4, 9.8, 6.3 s |

A transfer runs at 85 to 90% of its disk's rate, because each request starts with an inventory and one read that nothing overlaps. The rest
is up to 0.5 s until the first pass, the last batches, and the commit. Those are about 1 s together, whatever the size of the repair.

## What it costs

During a dump, one node in eight copies, at least four, each for half of the time. In `test_overload.py`'s slow server after a rack loss, six
seeds had the same headroom with that repair and with none. A log that is cut is spread over more pairs of disks. A stream that declares no
rate is never cut, so its repair is parallel only across sources.

## A wiped disk while the archive trims

On `lab`, the repair of a wiped disk was unfinished after 120 s, with 23 transfers that "could not read ... from any source". Two faults combined:

- The archive trimmed ranges that were already queued. Their sources deleted them, but the wiped node learns only the trims of logs that it holds, so it
  reported them as missing. The scheduler now removes trimmed ticks before a transfer, and before it judges a reply.
- Each failure excluded the target for 2 s, and a wiped node is the only target of its data. The backoff now applies to one source and one target.

`small` reproduces it with the archive limited to 8 MB/s: two dumps of 15 s, each followed by a new run, and then a wipe of one disk that is limited to
4 MB/s. Alternating, at load averages of 50 to 105, until `storage_copy_missing` cleared:

| Code | Time | Failed transfers |
|---|---|---|
| fa5aa5b | 9.2, 9.7, 14.4 s | 1, 2, 4 |
| 5dc83c0 | 1.6, 1.6, 1.6 s | None |

The second commit also has cells and [repair without a poll](second-failure.md), so the gain is not these changes' alone. `test_transfers.py` has one test
for each, which fails on fa5aa5b. The figures of the earlier sections count from the end of a 5 s delay that repair no longer has.
