# A front-end's gap became `ring_overrun` while its fence waited for storage

**Found by:** `runctl bench chaos --profile two-cells --faults 100 --seed 1`, on 12 cores of its own.

**Symptom:** Three slots lost the same 2.75 s of a dump to a front-end link that was down. One had the reason `ring_overrun`. The audit passed.

**Cause:** [An earlier fix](chaos-overruns-start-of-dump.md) commits the reason of a gap that cannot be fenced yet. It left out a gap that can be fenced, because the
fence usually commits it within milliseconds. But a fence waits for as long as the storage nodes that it needs are down. In the trial, that slot's two writers
and its controller were killed in that time, and nothing else knew the reason. The log does not show the fence, but the simulation of that sequence gives the same result.

**Fix:** `LogState.frontend_gaps` also takes a gap whose fence is incomplete. It is committed unless a working node is about to answer.

**Test:** `test_reason_of_a_frontend_gap_whose_fence_is_blocked_outlives_the_writers_and_the_controller` in `tests/simulation/test_outdated_loss_reasons.py`, which fails without the fix.

**Cost:** While a fence is blocked and a gap grows, its slot has one commit per report.
