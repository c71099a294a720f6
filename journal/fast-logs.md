# The writer at 1.7 GB/s per slot

## The problem

`bench real-rate` with the core's first version, one slot on 8 shared cores and no fault, saved 27% of its bytes twice. Four writers of the slot each held
500 MB, and the slow slots waited 1.2 s. With six slots on a quiet machine it was 17 to 28% duplicates and 4.8 to 5.3 GB/s. There were three causes.

1. **Help that nobody needed.** A look-back of 8.5 GB takes seconds, so its ticks always outlast the help delay. The standby and then the third writer joined,
   each with new buffers, which cost five times as much CPU time as saving their content.
2. **Collisions.** Two writers both take the oldest unclaimed ticks. A read of one grid interval takes about as long as a report, so they often took the same.
3. **Reads that ended inside a grid interval.** A read's expected size was capped at 16 MiB, and an interval has 34 MB. So the window was miscounted, and
   the rest of each interval was another small read and append.

## The changes

| Change | Alternatives |
|---|---|
| A read is at least one whole grid interval. | |
| A process holds 144 MiB plus its latency's worth. The window, of 0.3 s, still bounds its claims. | A smaller window alone would shorten the claims, and so make collisions more frequent. |
| The rest of the window is reserved as one block, and renewed only when it is used up. If two writers reserve the same block, the one that precedes keeps it. | A sliding claim collides at every step. Fixed blocks of 0.25 s let a writer at a tenth of the rate hold the oldest ticks for 2.5 s. Alternate blocks need stealing when the writers differ. The last two were only reasoned about. |
| A fast log gets help only when its backlog has grown by 0.85 s, or its headroom is low. | For all logs, that would lengthen the look-back behind a slow link, where help is cheap. |
| Beside a fast log, a slow one reads the largest step that need not wait for the window. | |
| A writer that has left its local disk tries it again after 20 s, instead of after the dump. | After 2 s, a slow disk would cost a third of the time. |



## Results

Six slots on a quiet machine with 32 cores, checksum disks (a CPU ceiling), a dump of 8 s and a rack loss in its look-back, three trials, before an interval became one append:
7 to 9% duplicates, but only 5.8 to 6.5 GB/s of the 10.2 offered, with 24 cores busy. The backlog grew from 5 s to 8.5 to 9.5 s, and **every trial lost ticks**. Readout used 1.3 to 1.5
CPU-seconds per GB, and storage 1.6 to 1.7, of which 0.4 is the checksum disk's. The slow slots waited 3.4 to 7.8 s. The changes were not measured one by one.

Three slots for 100 s lost nothing, but saved only 1.69 GB/s each with 13 cores busy, so the backlog stayed at 6 s. The limit on bytes in flight is a suspect: 144 MiB in
a round trip of 90 ms is that rate. We have not tested that.

## Ticks that were read and then lost

In those overloads the audit also found ticks that a writer had received and that were then recorded as `ring_overrun`. On virtual time, with two slots that no three writers could
save, 6 of 8 trials had one or two such ranges. The controller replaces an auxiliary writer that does not catch up. The replaced one went on reading the oldest ticks, and was fenced with those reads in
flight, because only queued data delayed its retirement. Now a replaced writer starts no read while a working writer precedes it, and its reads delay the retirement too: 0 of 6 trials.

Our first guess was the reservations, which let one writer skip ticks that the other never reaches. Ending them near the ring's end changed nothing in that simulation, but is kept, because the case is possible.
Neither fix has been repeated on a real cluster.
