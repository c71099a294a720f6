# A late alert lost ticks that a writer had time to read

**Since then,** the wait for etcd was removed: see [proposed-windows.md](../proposed-windows.md).

**Found by:** a model review of commit 71c5452c, which had weakened "An alert gets every tick that the rings still hold". The sentence is restored.

**Symptom:** The alert's look-back reaches beyond the ring, and the simulated disks save 1.5 times the dump's rate. The busiest slots then lost up to
0.75 s of ticks that the ring held at the alert, some of them 2 s from its old end, as `ring_overrun`. Other slots of the same process had been read 5 s ahead.

**Cause:** Ticks with low headroom are read even if the process's window is full, but only 2 MiB per log. That limit is meant for storage that is too slow
for good, where memory only delays the loss. A late alert's ticks have low headroom from the start. For a busy slot 2 MiB is a fraction of a second, so
it waited for the disks while its ring advanced.

**Fix:** Ticks that already had low headroom when they were requested are read up to the limit of a log's queue. They are at most 30% of a ring.

The table has the slot-seconds lost in six simulated dumps of 32 slots, at 20, 100 and 400 MB/s, with and without an alert 0.2 s earlier.

| Option | Disks at 1.5 times the rate | Links at twice the rate |
|---|---|---|
| Before | 4.40 | 3.15 |
| No log is read beyond the oldest unread step of its process | 2.55 | 2.30 |
| Buffer only while the headroom is under 1 s | 0.10 | 2.50 |
| Both | 0 | 2.20 |
| Buffer all ticks that were requested with low headroom (chosen) | 0 | 2.80 |

The order alone gains little, because every slot's first read already starts in the same pass. It would also keep healthy slots only one step from the
ring's end while one slot is slow, so it was dropped.

On a real `small` cluster at 40 MB/s, with disks limited to 1.5 times that and an alert 0.2 s earlier, trials alternated. The worst slot lost 1.28, 0.12 and
0.08 s before, and 0.23, 0.17 and 0.10 s after. The median slot lost 0.05 to 0.11 s in all six. The first trial of each had `ring_overrun` gaps, of 1.02 and 0.14
slot-seconds. The cause of the 0.14 was not established.

**Test:** `tests/simulation/test_expiring_lookback.py`. Its two loaded cases fail without the fix.

**Cost:** After a late alert, a writer can hold 64 MiB of each log, or 0.1 s of its rate, as it can while storage does not answer.

## What remains

A front-end overwrites its oldest grid interval whether or not it has been read, and its protocol has no request that holds a ring. An alert can be accepted
an instant before that, and no read takes zero time. So the ticks that expire between the acceptance and the first read are lost, as `alert_late`. Only reading every
raw stream at all times would save them, and that is a deeper ring. The expected failure `test_alert_gets_every_tick_that_the_ring_holds_at_its_acceptance`
shows it, and its neighbour bounds the loss to one grid interval on an idle cluster.

Two delays add to that time and are not physical limits. Links at twice the dump's rate cost a slot up to 0.3 s in the table's trials. While etcd does not answer, an API server
waits 0.25 s before it uses the direct path, so that a duplicate or a muted source starts no dump. Reading speculatively in that time was not tried.

## A second attempt at busy links (open)

The alert comes 0.2 s after another, and its oldest tick has 0.1 s of headroom. The table has the slot-seconds that 32 slots lost at 20, 100 and 400 MB/s,
with one seed. The links carry that multiple of the dump's traffic.

| Option | 2 times | 1.5 times | 1 time |
|---|---|---|---|
| Unchanged | 0.25, 0.2, 0 | 2.15, 0.4, 0 | 14.65, 3.7, 0.8 |
| A read of expiring ticks opens another connection instead of waiting for a reply | 0.15, 0.15, 0 | 1.75, 0.3, 0 | 10.4, 3.15, 0.8 |
| Such a read takes 1 s of ticks, which the front-end copies at once | 1.0, 0, 0 | 4.5, 0.15, 0 | 17.4, 8.65, 1.5 |
| Both | 0.8, 0, 0 | 3.85, 0.05, 0 | 27.25, 7.25, 1.5 |

None removes the loss, and a second seed changed single figures by more than the first option gains (1.05 instead of 0.15), so none was kept. Most slots lose
their very first ticks. The guess, not traced, is that the window and the first request wait behind the earlier dump's data on the link, which
only a priority in the network would avoid. `test_earlier_alert_gets_the_whole_ring_while_the_links_are_busy_with_its_predecessor` is expected to fail.
