# Losses from before an outage were called `frontend_down`

**Found by** the review of [the evidence for outages](frontend-down-evidence.md), as a limit of its margins.

**Symptom.** Ticks that the cluster itself lost shortly before a front-end failed got the front-end's reason.

**Cause.** An outage was taken to begin 3 s before its first evidence, even if the front-end had answered since.

**Fix.** It begins no earlier than the last usable reply. The 3 s after an outage still count, because those ticks could not be read for a part of their
time in the ring, and the writers need a moment to resume.

**Test.** `test_tick_that_left_the_ring_before_an_outage_is_not_attributed_to_it` in `tests/simulation/test_outdated_loss_reasons.py`. Its earlier form gave
the tracker no reply at all. A process that starts during an outage is in that state, and needs the margin.

**Cost.** None.
