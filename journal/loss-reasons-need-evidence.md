# A loss's reason needs evidence for its tick

This decision holds.

## Problem

Six known bugs had one cause: the code had to choose among reasons that each name a cause, also where the messages could not tell them apart. Each earlier fix
moved the error. For example, a failed front-end beside a dead rack and a partition of most racks give the writers the same answers, so any threshold of
confirming racks is wrong for one of them.

## Rule

A reason that names a cause needs evidence for that tick. Otherwise it is `cause_unknown`. `ring_overrun` stays the reason for a tick that left the ring while
nobody saw a fault, because that is true of it.

| Guess | Now | Deleted |
|---|---|---|
| Silence that most racks confirm | `frontend_down` needs every rack that was asked. A silent rack makes it `cause_unknown`. A writer that reaches no witness is cut off itself: `ring_overrun`, as before. | The majority of racks and the rule about power rows |
| 3 s after the last evidence of an outage | The writer extends an outage only while it runs and still cannot read, and ends it 0.5 s later. | `OutageLimit`, `select_latest_outage` |
| An overrun of any length after `storage_full` or `no_capacity` inherited that reason. | 0.5 s and 1 s after the fault | The continuation in `merge_observed_losses` |
| `no_capacity` for every uncommitted tick before a shortage's end | Only for ticks whose whole stay in the ring was inside the shortage | The standby's first second without any reason |
| `no_capacity` from a controller that hears no writer | `cause_unknown` until the owner is known to have ended | |
| `ring_overrun` for a hole in a rebuilt log, `storage_lost` for trimmed ticks without a file | `cause_unknown`, unless a writer or a remembered loss has the reason | |
| `alert_late` in an immutable file | The file has `cause_unknown`. Readers apply the loss index, and a recovery derives it from the windows. | `mark_overruns`, and its copy in the audit |
| Unbounded entries with alternating reasons | Beyond 1,000, the oldest are joined as `cause_unknown`. | |
| `ring_overrun` after both writers restarted | The writers' cache has the reasons, written at most twice a second and only while there are losses. | |

## What was tried, and wrong guesses

- **Six witnesses cannot speak for ten racks.** With "every rack confirms", seven racks that are cut off together could still be all that were asked. A round now asks each rack of the slot's cell.
  To ask two servers per rack would have tripled the polls, so a silent witness is replaced in the next round. Choosing with `select_spread_nodes` each round failed: its order
  changes with its input, so a working witness was swapped for a dead one.
- **Ending an outage 0.5 s after its last evidence** was the proposal. Evidence comes every 1 to 1.5 s and is dated from its request, so by reading, the end of each real outage would have rested on a report
  arriving in time. The writer's own continued silence is used instead, for at most 3 s, and not across a pause of 1 s.
- **A new writer of a rebuilt log** reported every old hole as `ring_overrun`. To ignore all such reports in a recovery would have discarded the evidence of surviving writers. The new writer now leaves those ticks to the fence.
- **Storage as a witness of silent writers.** We added `has_writers` to the storage report, so that a cell without power could stay `no_capacity`. Starved writers are silent for storage too: 192 of 210 lost
  slot-seconds were still `no_capacity`. It was removed.

## A shortage of CPU time

In the simulation, readout processes had 0.1% of a core for 45 s, with 3 slots. Slot-seconds of `no_capacity`, of about 101 lost:

| Step | Only readout is starved | Storage and controllers too, at 0.02% |
|---|---|---|
| The shortage must cover the tick's stay in the ring | 5.4 | 16.1 |
| A standby forgets its shortage when a peer saves a tick | 5.4: a starved owner saves nothing | 16.1 |
| Instead, when it hears a preceding writer at all | 5.4 | 0 |
| And when a controller that can grant leases answers it | 5.4 | 0 |
| A period without any process is dropped when its silent owner is replaced | 0 | 0 |

The fourth step gained nothing in these trials. It stays because the controller records a shortage itself, from better evidence.

With `slot_capacity: 1` and no spare, some `no_capacity` remains: the controller retired a writer that was silent for 3 s, and the slot then had no writer for 8 to 13 s. That is what the reason says.

### "The ring still held them"

The audit reported ticks that a front-end had served and that were recorded as lost. Nine starved simulations had 25 such ranges, with two causes:

- **13 were an owner's or a standby's reads.** The starved writer called its front-end unreachable after 1 s, although the reply was on its way. Reads in that state protected no ticks, so the controller fenced them.
  Now a read stops protecting its ticks only when an outage has evidence. None is left. The cost: a writer that is cut off from its front-end delays the commit of a loss by up to a read's timeout of 5 s.
- **The others were an auxiliary or replaced writer's, and are open.** Its lease is retired while its latest report is seconds old, and shows neither the read nor the data. Counting a reported read as the only copy
  did not reduce them (14 instead of 12), so it was not kept. A fix needs the writer to confirm that it has stopped reading before it is retired, which keeps leases longer just when the cluster is overloaded.
  `test_replaced_writer_loses_no_tick_that_it_has_read` is expected to fail.

## Cost

- While a rack is off, a silent front-end's loss is `cause_unknown`. Chaos still counts it as the front-end's, by the front-end's ledger.
- A downloaded file no longer says `alert_late`.
- Clients of 0.3.1 do not know the new reason.
- A rebuilt slot keeps its forgotten lease for one more fence if an open run's ticks have expired and no data follows yet. Without that, a real cluster gave 3 of 24 slots `ring_overrun` for a wiped run:
  the lease that marks the rebuild was dropped before the hole was committed. Waiting for the whole hole would never end during a front-end's outage, so only its first loss is awaited.
