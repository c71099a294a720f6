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

## A server's clock that is slewed

chrony corrects a large error by changing the clock's rate, by default by up to 8.3%, and that applies to `CLOCK_MONOTONIC` too. To
52dfffc, every front-end then drifted: `at_risk` after 3 s, with the advice to exclude healthy slots. All nine cases of
`tests/simulation/test_server_clock.py` fail there.

| Option | Result |
|---|---|
| Blame a front-end only if it also disagrees with the other controllers, and step as before | Built, and dropped. At 8% health still left `healthy`, up to 20 times in 25 s. It also cannot work when the time source steps and all servers slew together. |
| Use `CLOCK_MONOTONIC_RAW` as the time base | Not built. On a virtual machine whose oscillator is wrong by over 0.1%, it would cause the fault that it should cure. |
| Widen the offset's bounds by the difference between the two clocks, and let the front-ends narrow them | Chosen. It trusts neither clock, needs no peer, and works in every process. |
| Also widen them toward another controller that has moved with most front-ends, from 0.05 s on | Chosen, for a wrong oscillator. It never goes beyond the other controller's clock, so front-ends alone move nothing. |

The stored samples are widened too. Otherwise a sample from before the slew would narrow the bounds back to the old offset. The
server is named once the corrections add up to 0.25 s, which one correction toward a peer cannot reach.

## A writer that kept a wrong first clock

A readout process that started while its front-end was wrong took that time after 2 s, and only a controller could correct it. The
request had a timeout of 0.5 s, so under slow controllers it never did. On 52dfffc, with replies delayed by 0.7 s, such writers
stayed 30 s or an hour wrong for the rest of the test. They reported `frontend_unreachable`, and a headroom of 10 s or -3,590 s. The
timeout is now 4 s, since a late reply only has wider bounds, and the wall clock can overrule a time that no controller has seen.

This was found while looking for the 10.8 s without progress of the [promise check](promise-check.md), and at first taken for its
cause. It is not: those writers went on saving. The record of that run was not kept, so these virtual-time experiments on 52dfffc
are all the evidence. The front-end is wrong or unreachable for 5 s, and an alert arrives meanwhile.

| Experiment | The run's data is saved again after | Lowest headroom | Loss |
|---|---|---|---|
| An offset of +3,600 s or -30 s, or a stopped clock; the owner and the controller are killed; unlimited disks | 5.1 s | 1.5 s or more | None |
| Unreachable; disks with 3 and 1.2 times the dump's rate | 5.8 and 6.8 s | 2.6 and 2.2 s | None |
| The same with 0.9 times | 7.1 s | -0.9 s | None |
| The same with 0.7 times | 7.4 s | -6.3 s | `ring_overrun` |

So the clock explains 5 s. When it is right again, the look-back has 30% of its headroom and goes before all run data, which waits
in the writers' memory. A contended disk thus gives a negative headroom without loss, as was seen. The check's figure also includes
the time that a slow controller takes to answer `get slots`, which probably accounts for the rest. That last part is not proven.

The figure has a third part, which is no fault of the product. It counts from the injection, and the fault lasts until `sim restore` has started
an interpreter and done its work. In two runs of the step on `small`, at a load average of about 200, the restore was requested after 3.0 s and
finished after 5.5 and 7.3 s. Clients saw progress after 6.2 and 7.8 s, so within 0.7 s of it. The record of the 10.8 s was not kept, so its shares of these three are unknown.
