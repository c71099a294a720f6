# What a small append costs a storage node

## Problem

In a run on `lab`, a storage node cost 3.3 times what a minimal program does with the same MACs, checksums and syncs. The profile was flat: no function had 6%.

## Method

One real daemon without controllers, on the real disk, gets 120 appends a second from 12 connections. Each has 6 entries of 1.7 kB, as on `lab`. All variants run at the same time, with
their own daemon, because this shared 32-core EPYC machine drifts by more than the differences. Each figure is microseconds of CPU time per append, in one run of 12 s. The writers' phases are either
spread over the flush interval or within 4 ms.

| Cumulative change | Spread | In phase |
|---|---|---|
| None | 885 | 435 |
| Space limits once per commit, held ranges once per entry, and a shortcut for extending the last location. Then one kept staging buffer for small commits. | 827 | 413 |
| A timer starts the commit directly, without waking a task | 828 | 400 |
| The reply is a future's callback and not a task | **780** | **389** |

An earlier run split the second row: 910, 878 and 840 when spread, and 463, 452 and 443 in phase. Two later runs against commit 7ddee8ab gave 947 against 899, and 454 against 414. So the gain is 5 to 12%.
The kept buffer has ordinary pages, where the pooled one had a huge page. The daemon's anonymous memory fell from 24.9 to 21.2 MB, and it has 7 threads as before.

## The wrong guess

The guess was that the cost follows the amount of Python. An append ran 9,200 bytecode instructions, 72% of them per entry. The first change removed 16% of them, and gained 3%.

The cost follows the wake-ups instead. A spread append needs 4.3 and one in phase 1.75, for the same instructions, so each wake-up costs about 170 µs. Three fifths of the time is in the interpreter and a quarter
in the kernel, which suggests cold caches and branch predictors after each sleep. The virtual machine has no counters that could prove it. A commit has about eight wake-ups: its timer, its thread, the write,
the sync's journal commit, and the return to the loop.

So **writers that flush in phase halve a node's cost**, which is four times what these changes gain.

## Not done

| Option | Why not |
|---|---|
| Do not watch the sockets while a commit is deferred | It saves one wake-up per spread append and little in phase. A takeover's first append and a fence would wait up to 20 ms. |
| `O_DSYNC`, or preallocated files | [The first merges two errors](storage-write-path.md) that need opposite handling. The second gives up the file's length as the end of the log. |
| One record for a group of logs with the same ticks | It changes the log and index formats. The first change suggests a gain well under its share of the instructions. |
