# Ticks in a front-end's first reply after an outage were recorded as lost

**Symptom.** In the [promise check on `lab`](../promise-check-backfill.md#the-first-verdict-on-lab), a module's clock was 30 s ahead when an alert arrived, and 13 of its 150 slots lost up to 0.2 s of the look-back.
Twelve gaps were `frontend_down`. The record was not kept, so **that trial's cause is not proven**. The simulation shows a limit and a bug, and either gives such gaps.

## The limit

A front-end that is wrong by more than the ring depth cannot be read. So a look-back of 5 s in a ring of 10 s must be read within 5 s of the alert. The step starts `sim restore` 1.5 s after its alert, which leaves 3.5 s
for that command's start and for the first reads. The command took 0.2 to 1.6 s in three trials on `small`. On `lab` it competes with a look-back that saturates the machine, and it was not timed. The fault's "about 4 s" was an estimate.

`frontend_down` is recorded only for ticks that leave the ring up to 0.5 s after the writer has seen its first usable reply. So twelve slots' writers had none until about 4.5 s after the alert. A backlog alone would have given `ring_overrun`.

These simulated dumps have 16 slots and four front-ends, of which one is wrong. Losses are in slot-seconds, for two seeds.

| The fault ends after the alert | Added delay of each reply | Lost | Of that, sent by the front-end | Lost with the fix |
|---|---|---|---|---|
| 2.5 s, as estimated | 0.3, 0.6 or 1.2 s | 0 | 0 | Not run |
| 4.8 s, one seed | None | 0 | 0 | 0 |
| 5.2 s, one seed | None | 1.0 | 0 | 1.0 |
| 4.7 s | 0.3 s | 0 | 0 | Not run |
| 4.7 s | 0.6 s | 0.2 and 0.4 | 0 | 0.2 and 0.4 |
| 4.0 s | 1.2 s | 2.4 and 1.9 | **1.95 and 1.45** | 0.45 and 0.45 |
| 4.7 s | 1.2 s | 2.2 and 2.25 | **1.5 and 1.05** | 0.7 and 1.2 |

Without a delay, all slots save again within 0.04 s of the fault's end. So our first guess was wrong: nothing distrusts the front-end for a while after its clock is right again. Links or disks with 1.5 to 2 times the dump's rate lost nothing
either, up to 4.8 s. With a delay, a writer sends its next read only after the last unusable reply has arrived, and that wait loses the rest.

## The bug

**Cause.** A read in flight keeps its ticks from being recorded as lost, because they can be saved after they have left the ring. The rule had an exception for a writer with an open outage of its front-end. But only a usable reply
ends an outage, so the exception always covered the first good read. If its reply was slow, the writers recorded its oldest ticks as `frontend_down`, the controller fenced them, and they were discarded on arrival.
The audit calls some of them `hidden`.

**Fix.** Delete the exception, in the writer's own reads, its peers' and the controller's. No timer or message changes. No sent tick was then lost in any of 13 simulated dumps.

**Cost.** A loss is final only when the read that may contain it has ended. This is the simulated time from a stop until its run is settled, for six lengths of an outage that continues:

| The front-end | Before | With the fix |
|---|---|---|
| Sends invalid replies | 10.2 s | 10.2 to 10.3 s |
| Is cut off | 10.4 s | 10.6 to 10.8 s |
| Accepts reads and never answers | 10.8 s | 11.1 to 15.2 s, because a read fails after 5 s of silence |

Keeping the exception for `unreachable` front-ends would avoid that cost, but a reply that is 1 s late has that fault too, and only such replies were discarded.

**Test:** `tests/simulation/test_frontend_recovery.py`.

**Next.** The step should record when its fault has ended, and the record of a failed trial should be kept. The audit then tells the limit from the bug.
