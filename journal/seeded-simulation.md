# Seeded simulation

## Problem

Some data-loss bugs need several faults in a particular order. Tests with real processes sample few orders and cannot
replay one.

## Options

One option was to rewrite the daemons as event-in, action-out cores and simulate those. That leaves their I/O shells
untested. Instead, the real controller, readout and storage daemons run on a virtual-time asyncio loop, with a simulated
network, store and disks.

## Results

| Seeds | Failures | Cause |
|---|---|---|
| First 7,200 | 2 | System bug. An owner could send reports but not receive the schedule, and lost part of a look-back. Reports now carry the schedule version. |
| | 5 | Test bug. The final check read the controller's saved tick before the owner's last report. |
| First 100,000 | 3 | System bug. A 10 s old suspicion of another storage node kept a writer on a full disk. Seed 9976 lost data; seeds 10128 and 50328 stalled for about 6.5 s. Fixed in 7a2debc. |
| | 20 | Test bug. The oracle timed a woken owner's late acknowledgement of ticks that its successor had already saved. |
| 0 to 99,999, at 3024c98 | 0 | |

The last run took under 4 minutes on 100 machines of 8 cores, each of which reported 1,000 completed seeds. It covered
276,566 grants, 857,014 chain changes, 24,269 linked spools and 13,182 repairs, and read back 43,477,721 fragments.
The 25,000 seeds with one fault at a time lost nothing. Of the 75,000 with overlapping faults and a 3 s ring, 7,812 lost
data, and every lost tick had a loss record. These are the seeds that exposed the bugs above, not an independent sample.

## Review of the oracle change

Commit 7a2debc also changed the oracle to measure age only at a tick's first save. Because that made failing seeds pass,
it was reviewed separately. It is as strict for P5, which limits how long a fragment stays unsaved.

- With the new oracle and the unfixed daemons, exactly the 3 real failures remain among the 23 seeds.
- Both conditions were evaluated on those 23 seeds and 100 other single-fault seeds, with the fixed daemons. Both timed
  13,679 chunks. Only the old one timed 24 more, none of which held an unsaved tick. Only the new one timed 26 more:
  first saves of an earlier epoch's tail, which the old condition skipped.
- The condition tests only a chunk's first tick, so it would skip a partly saved chunk. None occurred in those 123 seeds.

## Mutations

All 19 mutations in `tests/simulation/test_mutations.py` are caught: 16 by seeds and 3 by storage unit tests. When first
measured there were 18, and each of the 15 caught by seeds first failed between seed 0 and seed 58.

`recovery_waits_for_every_replica` at first survived 400 seeds, because the oracle did not time spools. The time until
a spool is linked now counts towards the age limit.

## Open failures

Any change to the code gives each seed a new course, so one clean pass proves less than it seems to. At commit 38b2d5a, 3
of the same 100,000 seeds failed. That commit's own change was later replaced, but nothing suggests that it was the cause.
Replay them at that commit; none is diagnosed.

| Seed | Failure |
|---|---|
| 47502 | A slot is still spooling 15 s after every fault has ended. |
| 56849, 67093 | With three replicas, after a rolled-back disk and a repair, a listed replica that no fault damaged lacks ticks of a sealed segment. |
