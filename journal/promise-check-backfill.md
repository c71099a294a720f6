# Why the promise check on `lab` could not request a backfill

## Problem

`taskset -c 0-27 python -m tests.promise_check record.json.gz --seed 61553` ended with "backfill_s was below 0.5 in 3 attempts". The step sends an alert, waits
until the slots have saved the dump's start, and must send an earlier alert within 2.5 s of the first. Either the alerts and saves were slow, or the wait was.

**The wait was.** It polled `/slots`, and the cell controllers answer that seconds late just after an alert. Each trial below ran once, on 28 cores of an otherwise idle
32-core AMD EPYC virtual machine. Times are in seconds from the first alert's request.

| The step waits for | Product | Alert's reply | First reply of `/slots` | The six raw followers pass the start | All 600 slots have saved it, by the traces | Attempts in time |
|---|---|---|---|---|---|---|
| `/slots` in another thread, or a follower | 36957b35 | 0.23 to 0.44 | 3.8 to 8.4, and once 1.3 | 5.9 to 18.5 | Not read | 1 of 6 |
| The writers' save traces | 9d0d8390 | 0.24 to 0.49 | 1.6 to 13.5 | 6.0 to 13.9, and twice not within 20, under a fault | 0.65 to 1.23 | 4 of 4 |

The first row was our wrong guess: that followers, whose reads the writers locate, would see the first saves at once. They were later than `/slots`. In the second trial,
86 of their 98 pages until then were empty. Why was not traced. The unchanged check was not repeated, but the first row has its error and makes its calls.

## Decision

The step reads the save traces, which the check already used for epochs and resume times. They need no controller. Its limits are unchanged, and in each attempt every slot, not only one,
had saved the start before the second alert, so each requested the full 1.5 s. A longer interval would ask for ticks that have left the ring, and a fixed sleep would not show that a range was skipped.

**Test:** `tests/promise_check/test_backfill_step.py`.

## Why the check then had no verdict on `lab`

The second trial completed 14 of the 21 steps, with all three backfills, and ended after 678 s in `starve_all_controllers`. Nothing was exported, so **no promise was checked**.

| Finding | Evidence |
|---|---|
| With all six controllers at 1% of a core, no run started within 120 s. | Status said that the API cannot reach an active controller. No earlier trial on `lab` is known to have reached this step, so it may be no regression. |
| Queries that need a cell controller starve. | 15 clients of `/slots`, `/slots/N` and `/slots/N/log` had no reply for 120 s, with a timeout of 2 s per request, presumably in that step. Of the answered calls, `/slots` took 0.51 s at the median and up to 111 s, and `/status` 0.02 s and up to 3.8 s. |
| `kill_owner_while_all_disks_are_slow` killed its owner 91 s after the disks slowed, not 3 s. | Between the two, it only sleeps and requests `/slots/N`. The dump had ended by then, so the step did not test its case. |
| `healthy` returned late. | 71 s after the end of a storage disk's wipe, and 56 s after the return of a replica's rack. |

`--steps starve_all_controllers` alone, once each on 0.3.1 and on 9be0dd9c, failed on both: `/slots` and `/slots/N` had no reply for 120 s. So that failure is no regression. The next step is to profile a
cell controller in a dump's first seconds.

## The first verdict on `lab`

Three things had prevented one. `/slots` starved, which is [fixed](slot-queries.md). The step required a start from 1% of a core, which is [replaced](bugs/starved-start-depends-on-the-machine.md). And any failed step
left the whole record unchecked. Now it is a violation, and the check goes on. Nobody had run `lab` since the first two changes.

Steps 15 to 21, which begin with `starve_all_controllers`, ran once at 30c7f9e2 with seed 74021, in 315 s. The machine had 32 cores of its own, but its CPUs waited 545 s for their host. Every step finished.
The record has 10,113 requests, 6 runs, 2 dumps and 5.6 GB. **It fails three checks,** and was not kept.

| Check | Violation | Judgement |
|---|---|---|
| `check_losses` | A module's clock was 30 s ahead for about 4 s, with an alert in between. 13 slots lost up to 0.2 s of the look-back, 12 of them as `frontend_down`. | A failure. The simulation has since shown [two possible causes](bugs/first-reply-after-an-outage-is-discarded.md). The look-back leaves the ring 6.5 s after the fault begins, and the fault ends only when a `sim restore` has started, which was not timed. Then 150 slots read their backlog from three front-ends. The step was not changed. |
| `check_resume_times` | `/slots` showed all slots saving 10.9 s after that fault began. | The same. No run data was lost. |
| `check_saved_ticks` | Five slots' `no_capacity` gaps lay before a saved tick that had been shown. | Probably [a defect of the check](testers-0.4.0-promises.md#defects-of-the-check): status listed `pending_ticks` before and after that reply. |
