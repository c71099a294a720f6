# Health from outcomes

## Problem

Health was a table from an owner's reported state to a level. An owner that believed it was capturing made its slot
`healthy`, whatever happened to the data: a front-end that sent only gaps, a clock that stopped, or disks that took 60 MB/s
at half that speed. Each new cause would have needed another row.

## Decision

`model/outcomes.py` inverts the burden of proof. It keeps, per slot, the latest time at which the slot is known to have saved
requested ticks, or to have been readable with none to save. Two seconds after that time the slot is `degraded`. Silence, a
late report and a new controller then need no rules of their own. The module takes five figures per report and the loss
index, and knows nothing of segments or writers.

## What was tried

| Question | Option | Result |
|---|---|---|
| Whose lag counts? | The owner's | It is 0 when the owner has missed a window, or its front-end's clock has stopped. |
| | The controller's, from saved ticks and detector time | With the only front-end's clock stopped, health changed 10 times in 2.5 s in the simulation. |
| | The worse of both, and an unsaved tick ages on the monotonic clock | Chosen. |
| And without a detector time? | Nothing is due | Wrong: after a blackout, about 1% of seeds said `at_risk` with every slot stalled for over 3 s. |
| | A report proves nothing | Chosen. |
| What is a stall? | Unsaved age over 2 s | Rejected on paper: a 5 s look-back that is read at twice real time reaches 2.5 s while all is well. |
| | The oldest unsaved tick has not moved for 2 s | Chosen. It also catches a stalled dump beside a run that is saved. |
| When is headroom falling? | Every sample is below the last | Rejected on paper: with 1 s syncs, each save raises headroom. |
| | The maximum and the minimum both fall between two intervals, of 2 s or 10 s | Chosen. A single failover lowers only the minimum. |
| When will it overrun? | Headroom under 2 s | Rejected on paper: a late alert starts with 1 s, and catches up. |
| | Repeating the fall of the last 2 s would use it up | Chosen. |
| When does it clear? | 3 s after the evidence | With one slot at 60 MB/s and 1 s syncs, health went back from `degraded` to `at_risk` at 3.2 s of headroom, while it was still falling. |
| | The same, but not while headroom falls | Chosen. |

## The 3 s bound

A stall shows in the controller within 2.25 s, which includes one report interval. An API server accepts an answer that took
up to 0.5 s, and reuses it for 0.25 s. It used to count an answer's age from its arrival, and waited 1.5 s for it. The bound
grows with the report interval, so it does not hold above 175 servers.

## Costs

- 200 seeds with single tolerated faults: one showed a slot as unreported, and so `degraded`, while it was being saved. Two
  showed falling headroom. None showed a stall or an overrun.
- The tracker takes 7 µs per observation, and 0.7 ms to assess 6,000 slots, on a busy machine.
- The controller refuses a report whose losses it cannot index. So a small loss without an etcd quorum makes that owner's
  slots `degraded` until the quorum returns.

## Losses

Health recovers, so it cannot be the record of a loss. A loss has a latched alarm instead, which is stored by the transaction
that closes the run or dump: a closed record leaves the control record, and a successor would never look at it. The counter is
computed from the same records as `get gaps`, because the raw index holds `storage_lost` ranges that start at tick 0.

## A writer without the time

A report whose age is lower than the controller's own figure is judged as of the time at which it was sent. Seed 145571 showed that
a writer without a clock, after a blackout, then hid an overrun for 0.4 s too long. A report of full headroom no longer counts as delayed.
