# A front-end's gap at the start of a dump was recorded as `ring_overrun`

**Found by:** `tests/cluster/cells/test_chaos.py`, in one of three trials with seed 1.

**Symptom:** 17 slots lost the first 0.25 s of a dump as `ring_overrun`. The other 359 slots of their front-end lost the same ticks as
`frontend_down`. The audit passed.

**Cause:** The reason was wrong, and the cluster lost no data. The trial's record gives these times, in seconds:

| Time | Event |
|---|---|
| 27.5 | The dump's first tick, 5 s before its alert |
| 31.2 to 33.2 | The front-end is down. Its restart empties the ring, so it returns gaps for the whole look-back. |
| 35.8 to 37.2 | Servers of racks r1 and r4 are killed. Rack r1 also has a controller of each cell. |
| 37.5 | The dump's first tick leaves the ring. |

A gap needs a fence, which also refuses all earlier ticks. Another alert may request the ticks before a dump until they leave the ring,
so a gap in a look-back is not committed before then. For those seconds only the memory of the two writers and the controller held its
reason. If all three restarted, the new writers found that the first ticks had left the ring, and knew no cause. The trial's logs were not
kept, so that these 17 slots had both writers in r1 and r4 is inferred. The simulation of that sequence gives the same two gaps.

The first guesses were a slow start of the reads and a look-back that reaches too close to the ring's end. Neither fits: the alert came
after the front-end had gone down, and the trial's least ring headroom was 4.6 s.

**Fix:** The controller commits such a gap to the slot's record, `LogState.frontend_gaps`, as soon as it is reported. A later controller treats it as
a writer's report, and passes it to the new writers. It is not a loss yet: a fence can still find these ticks saved.

Rejected: taking a gap at the ring's oldest tick as the reason for the ticks before it. A reader cannot tell a restart from dropped packets,
which would then account for a real overrun. A new field for the front-end's start would help only with front-ends that send it.

**Test:** `test_reason_of_a_frontend_gap_in_a_lookback_outlives_the_writers_and_the_controller` in `tests/simulation/test_outdated_loss_reasons.py`,
which fails without the fix, and two cases in `tests/unit/log/test_commit.py`.

**Cost:** One more element in a slot's record, with at most 32 ranges. A slot has one more commit per report while such a gap grows.
