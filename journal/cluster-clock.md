# The cluster clock

## Problem

Release 53c6a88 believed every front-end. In the virtual-time simulation (`tests/simulation/test_frontend_faults.py`):

| Input | Result on the release |
|---|---|
| Ticks a day ahead for 1 s | A `ring_overrun` of 86,390 s, most of it in the future |
| Ticks 8 s ahead for 1 s, during an alert | 3 s of the look-back recorded as lost while the ring held them |
| One of two front-ends 30 s ahead | The dump starts 24.9 s after its alert, because the clock was the upper median |
| A stopped clock | `capturing` |
| A reply of another type | `AttributeError` ends the controllers |

## Options

Only the last was built. The others were rejected by reasoning.

- **A better median.** One front-end has no median, and two have no majority.
- **The wall clock as the reference.** An NTP step, or a detector that counts TAI, would reject good data.
- **The agreed time in etcd.** Monotonic clocks are not comparable between servers, and capture must not need etcd.
- **Holdover in each process.** The last agreed time plus the monotonic clock is a second source even with one front-end.
  A new process asks a controller, so a restart during a fault does not adopt the fault.

## Decisions

- The offset is an interval, not a number. A reply that waited 5 s for a paused reader then agrees, instead of looking
  like a clock that is 5 s behind. The interval widens by 1 ms/s, which also limits how fast a drifting front-end can
  pull it.
- A shared offset is adopted after 30 s. Waiting loses at most 20 s with a 10 s ring. Adopting wrongly loses the whole
  offset, because a log cannot go back. The value is a judgement, not a measurement.
- A readout process takes no vote. It sees only its own front-ends, and "all of them" is often one.
- A ring that starts x seconds too late is believed after x seconds. Never believing it would lose a whole dump to a
  lasting error of 0.3 s, since a look-back that has been overrun could never resume.
- `get_passed_tick` is None only while a step is possible. None for any disagreement would let one stopped clock block
  the gap records of its own slots.
- The first version reported repeated ticks from the controller's memory of its own step back. A new controller would
  not have known of the step, and one that had only corrected its start-up error would have been `degraded` for no
  reason. The condition now compares saved ticks with the clock.
- The first version believed the first clock of a cold start. In 2 of 1,600 seeds, a power loss of all servers fell inside
  a 3 s error of +30 s, and losses were recorded up to 28 s into the future. A first clock that is ahead of the wall clock
  now yields no loss until it has lasted. The price is up to 30 s more loss after a cold start with wrong wall clocks.
- The controller still took the ticks of deferred stops from that unconfirmed clock. In 29 of 200,000 seeds a run ended 30 s
  or a day in the future. It now waits for confirmation.
- Commands wait too, and also for a first clock that is behind: a stop would have been backdated to the previous transition.
- An alert cannot wait, and cannot know which clock is wrong. Using the wall clock would lose the burst whenever the servers boot
  before NTP. One window over both could be a day long. So it uses the front-ends' time, and gets a second window after a step.
  The step takes 2 to 2.5 s after the error ends, which comes out of that window's ring headroom.
- In 5 of those 200,000 seeds a cold start set the clock 0.4 to 1 s wrong. The wall clock agreed with both offsets to within
  1 s, so the correction and every loss waited 30 s. The wall clock now also decides at a tolerance of 0.25 s.
- `utc_offset_s` is a number, not `tai` or `utc`, so that no table of leap seconds can become stale.

## Cost

The reader now verifies each fragment's checksum as well as the chunk's. Microseconds per chunk, in three alternating
runs of 1,000 calls on a shared 32-core machine:

| Chunk | `is_chunk_intact` (before) | `find_chunk_fault` |
|---|---|---|
| 2 kB, 5 fragments | 1.0, 0.9, 0.9 | 3.2, 3.5, 3.2 |
| 14 kB, 5 fragments | 1.7, 1.7, 1.7 | 6.1, 5.9, 5.9 |
| 2.05 MB, 2 fragments | 114, 184, 114 | 235, 233, 298 |

That is about 0.1 core more for a slot of 1.7 GB/s. Sampling would be cheaper, but would miss a single bad fragment.

## Data saved ahead of the clock

Seed 20579 found that a cold start with the only front-end a day ahead can save a few fragments there. When the run stopped, the
log reconciler took the day before them for `not_requested` and fenced it, so every later run of that day was recorded as lost. Only
ticks that the confirmed clock has passed can now be skipped.
