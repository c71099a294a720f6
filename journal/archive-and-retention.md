# Archive and retention

## Problem

Underground space must be freed continuously, through crashes and link cuts, with no tick lost or stored twice. Storage
frees whole log files that all slots share, so one log that is never trimmed pins the space of all. etcd must not grow
with the cluster's age.

## Decisions

The rejected options below were reasoned through, not built.

**Archive logs, not runs.** Archiving only requested ticks needs an answer to "will anybody request this tick?". An alert
can reach 65 s back, and one accepted without an etcd quorum is recorded arbitrarily late, so no waiting time is safe.
Archiving every record costs a few fragments past each window's end, and a trim then never depends on run records. The
look-back constrains only `release`, which keeps the dump stream's files for 65 s. Holding trims for 65 s instead would
have needed that much extra underground capacity in raw runs.

**Stage, catalogue, publish.** If an archiver published on its own, one that finished during a link cut would double
the work given to another. Recording the plan in etcd first fixes that, but then one unreadable slot blocks a whole
file, and a wrong size estimate cannot be corrected. So the plan is a hint held in memory, the archiver reports what it
really wrote, and the controller catalogues a staged file only if it overlaps nothing.

**Copies are observed, not recorded.** etcd has one key per existing file, with slots as ranges. Locations come from
polling, so a wiped disk, a deleted file and a restored store are all the same case: the inventory differs from the
catalogue. An unknown published file is catalogued, never deleted, because after a restore it may be the only copy.

**A destroyed file has its own record.** At first only status and `verify` knew of a trimmed file with no copy, so `get runs`
showed no lost ticks. Adding the ticks to the loss index would have been the smallest change, but it cannot be undone: the
index merges ranges, and an archiver that starts before its disk is mounted looks exactly like a wiped one. Waiting for
an operator, as `declare-lost` does underground, leaves the answer wrong until somebody acts. So each such file has one
key, with the reason `pending` or `storage_lost`, which the API adds to the loss index when it reads it.

## Measurements

One shared 32-core machine with one disk, at load averages of 40 to 200, so the times are upper bounds.

- A 2.5 GB dump on 24 slots became two files with two copies each. While they were being finished, the largest unsaved age was
  0.11 s at the median and 0.20 s at worst, against 0.12 s and 0.14 s before the dump.
- The soak (8 storage disks of 10 MB, 2 archivers of 30 MB, 2 MB/s) wrote 412 MB to each site through two 6 s link cuts.
  The steady backlog was about 5.5 MB. With 100 ms added to every surface sync it was about 7.5 MB.

## What went wrong

- A dump of 3.02 s with 1 s files ended in a file of 20 ms. A remainder under a tenth of a file now joins the last file.
- The first soak failed with a disk above its `disk_capacity_bytes`. I guessed that the per-file syncs kept the archivers
  from catching up, and tried files four times as large during a backlog. The backlog with slow syncs stayed the same
  (7.5 MB, then 7.8 MB), so that change was dropped. A 12 s cut under load then took storage nodes from their 8.6 MB
  limit for runs to 10.0 MB; only essential appends, such as a takeover's recovered tail, are admitted past that limit.
- Giving each file to the archiver with the most free space would retry a failing disk forever, because it stays the
  emptiest. An archiver with a recent error is now chosen last.

## Refilling a wiped archiver

Chaos trials of 1,300 faults on `small` timed out in their final wait of 65 s. A trial of 100 faults left 33 files of 5 kB
to 40 MB. The measurement uses those sizes 13 times over (429 files of random bytes, 3.1 GB), and wipes one archiver during
a run. The cluster had 4 cores of a shared machine, at load averages of 47 to 709. The four versions ran alternately.

| Version | Refill (s) | Peak unsaved age (s) |
|---|---|---|
| Before | 47.8, 48.1, 45.7 | 0.12, 0.13, 0.12 |
| Repair limit of 500 MB/s instead of 100 MB/s | 35.2, 33.3, 31.5 | 0.21, 0.29, 0.12 |
| That, and one prefetched read of 1 MiB | 45.4 (load 709), 28.0, 25.0 | 0.44, 0.12, 0.12 |
| That, with reads of 4 MiB (chosen) | 27.3, 26.6, 27.1 | 0.13, 0.12, 0.12 |

No trial lost a tick, and every copy matched its SHA-256. The two read sizes differ only in the trial with the highest load.
Reads of 4 MiB add about 6 MiB to an archiver's resident size. A trial of 1,300 faults has not been repeated.

I guessed that per-file round trips were the bottleneck, but the rate limit alone required 31 s. Without any limit, a refill of
28 s spent 7.3 s on requests, 6.4 s on reading back, 6.2 s on writes and syncs, 3.1 s on manifests and renames, and about 3 s
between tasks. Copying several files at once would overlap all of these. It needs a protocol change, and was not built.

Files at risk now precede dumps, which still have their copies underground. A strict order would stop all trimming in a
cluster of two archivers for the whole refill, so repairs go last while a storage node is filling.

## The soak under CPU contention

With the cluster confined to 3 cores, as the test suite assumes, the soak passed 4 of 4 times. In two of those the backlog was
sampled, and peaked at 18 MB. On 2 cores the CPU is saturated, and the low-priority archivers barely exceed the capture rate.
The backlog of a link cut then fills the storage nodes for longer than the ring's depth, and the run loses ticks. No attempt
helped, so none was kept:

| Version, on 2 cores | Trials with a loss | Median backlog (MB) |
|---|---|---|
| Before the refill changes | 1 of 2 | 7.2 (one trial) |
| With them | 1 of 2 | not sampled |
| The first read of the next 4 logs is prefetched | 1 of 2 | 7.4, 7.5 |
| Files of 1 s on small disks, so that a backlog frees space as it shrinks | 2 of 3 | 13.4, 13.9, 14.3 |
| Of the files split by slot, the oldest goes first | 3 of 3 | 9.2, 12.2, 12.8 |

The last two probably cost more than they gain because they put more, shorter logs in each file. The machine's other load
varied between rows. Three clusters on 2 cores were too many: most tests timed out, 15 of them while the cluster started.
The other 18 archive tests passed three times on 2 cores and twice on 3.

Open: a scrub that races with the release of its file logs the copy as damaged. It changes no state.
