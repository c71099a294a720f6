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
