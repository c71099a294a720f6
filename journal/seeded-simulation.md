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

All 19 mutations in `tests/simulation/test_mutations.py` are caught: 12 by random faults, 4 by scripts and 3 by storage unit
tests. Each of the 12 failed at least 5 of 36 seeds. The 4 failed at most 1 of 36, which made the test slow and liable to miss
one after any change. Their scripts fail 32 to 36 of 36 seeds with the mutation, and none without it.

`recovery_waits_for_every_replica` at first survived 400 seeds, because the oracle did not time spools. The time until
a spool is linked now counts towards the age limit.

## Later passes

Any change to the code gives each seed a new course, so one clean pass proves less than it seems to. Each fixed bug below has
a directed test that fails without its fix.

| Commit | Seeds | Failures | Cause |
|---|---|---|---|
| 38b2d5a | 100,000 | 47502 | A deposed controller forwarded its successor's grant. The successor's first, older assignment then started a release timer that nothing cancelled. The controller took the owner's appends for other slots as proof that this one was captured, so the loss had no end. |
| | | 56849, 67093 | Repair listed a partial copy as a replica. |
| 2b69ae2 | 4,000, and 12,000 of mixtures | None | |
| 6a8ed3a | 6,000, and 6,000 of mixtures | 20 | Repair skipped ranges that were indexed as `storage_lost`, even the loss records themselves. |
| 09638f6 | 100,000 | 2582, 66454, 76071, 95126 | A node whose disk failed at start-up listed no segments. With the other replica declared lost, intact data became a gap. |
| | | 53126 | The reply to a term's commit was seconds late, so the winner's mirror lagged its peers. It took etcd for an older store. |
| | | 87861 | A delayed insertion overlapped an entry of the loss index. |
| | | 88928 | An owner that was cut from its front-end was evicted after 2.6 s, which exceeded a late alert's headroom. |
| | | 24728 | An idle log's last chunk stayed in its tail. One damaged copy and a later rack failure forced a spool. |
| d2d53bb | 100,000, and 14,400 of mixtures | 18930 | A delayed message of a short-lived process displaced its successor, which the controllers then refused indefinitely. |
| | | 61725 | A store outage delayed two alerts. The owner wrote `alert_late` for the first before it knew of the second, for which those ticks are a `ring_overrun`. The range was right. See [below](#losses-that-were-attributed-to-a-late-alert). |

The last pass covered 247,481 grants, 868,644 chain changes, 30,302 linked spools and 16,720 repairs, and read back 55,383,036
fragments. It was not repeated after the fix of 18930.

**Wrong guesses.** Seed 47502 was reported as a spool that never links, but `spooling` was only the last report of a slot that
nobody captured. The other two were blamed on `replica_count: 3`, but it was 2: the third replica was the partial copy.

**New fault kinds found more than mixtures did.** With the first two fixes reverted, 600 seeds each of the `leadership` and
`repair` mixtures did not find those bugs again. The `spool` mixture hit the repair bug 9 times as often as the even one (15 of
2,000 against 5 of 6,000), but no mixture found a bug of its own. Four of the seven bugs fixed later occurred under a new
kind: a declared loss, a controller cut from etcd, or a truncated log.

**Options not taken.**

- Not listing a partial copy at all would have satisfied the oracle, but would hide the copy from readers and from `drain`.
  It is listed in `partial_nodes` instead.
- A version key per log could serialize the insertions into the loss index. But a refused commit updates that key in the
  mirror ahead of the entries, so overlaps would remain possible. Readers resolve them instead.

**Changes to the oracle.** Two are stricter: it [times spooled fragments](slow-disks.md), and waits for repair. Two allow more:
`partial_nodes` may change as `replicas` may, and a tick may be saved again once every replica of its open segment is declared
lost, which only scripts do.

## Losses that were attributed to a late alert

Seed 61725 was one of four ways in which the system's loss became `alert_late`. The other three were found by reading. All 6
scripts in `test_loss_reasons.py` failed with that reason before the fix.

| Cause | Fix |
|---|---|
| An owner classifies a loss by the windows that it knows, and the loss index kept the first reason (61725). | `ring_overrun` replaces `alert_late` in the index, in any order of insertion, and readers apply the index to the record. |
| An alert that extended a later alert's dump lost its acceptance tick. The oracle read only the dump's windows, so it could not notice. | The dump also keeps that alert's window, if it adds timely ticks. |
| An owner got an alert from its agent, but not the schedule with a raw run. The controller corrected the reason only for dumps. | Every tick of a run is timely. |
| A store recovery listed every skipped tick of a remembered record as `alert_late`. | It uses the same function, `list_overruns`. |

Two options were rejected by reasoning. Owners could write `not_requested` and leave the reason to the controller, but the late
alert's dump can settle before the delayed alert is recorded, so the index needs the replacement anyway. A reason per dump
would never change, but one tick would then have two reasons in `get gaps`, and the archive stores each tick once.

**The oracle changed with it.** It required the index to repeat each loss record, and also to have no `alert_late` on timely
ticks. No system can satisfy both once an owner has saved such a record. It now requires exactly `ring_overrun` on the timely
ticks of an `alert_late` record, and the record's own reason everywhere else. Timely ticks now include those of runs and of each
listed alert, and the margin of one grid interval is gone.

With the fixes and this oracle, seeds 1,000 to 2,199 pass. Random seeds had found the bug once in 100,000, so that shows only
the absence of a frequent regression.

## The last pass

At commit 27f3987, none of seeds 0 to 100,019 failed. The mixtures were not repeated.

## Commit a996ec1

135,049 seeds passed, and none failed. Twenty machines each ran consecutive seeds from a multiple of 10,000, from 0 to 190,000,
for about seven minutes. Each finished at least 5,693.

## Commits 0ba9ad5 and 2afd7fd

At 0ba9ad5, one of 25,000 seeds failed. At 2afd7fd, three of 172,019 did: twenty machines each ran consecutive seeds from a multiple
of 20,000 for 15 minutes, and each finished at least 5,750. The sweep was not repeated after the later fixes.

| Seed | Failure | State |
|---|---|---|
| 20579 | Data that was [saved a day ahead](cluster-clock.md#data-saved-ahead-of-the-clock) fenced that day. | Fixed in 2afd7fd |
| 240442 | After a blackout, with the front-end's clock at three times its rate, 2 s were recorded as `ring_overrun` while the ring held them. | Passes at 9f5537f, but any change reorders a seed, so that does not show a fix |
| 145571 | Just after a blackout, health was `healthy` although every slot had been stalled for 3.4 s. | Fixed in 9f5537f |
| 360997 | With 300 slots, repair missed its 15 s limit: it had 3,015 extents, and does 150 per second. | It passes since repair became event-driven, which also reordered its events. |
