# Losses from before an outage were called `frontend_down`

**Found by** the review of [the evidence for outages](../frontend-down-evidence.md), as a limit of its margins.

**Symptom.** Ticks that the cluster itself lost shortly before a front-end failed got the front-end's reason.

**Cause.** An outage was taken to begin 3 s before its first evidence, even if the front-end had answered since.

**Fix.** It begins no earlier than the last usable reply. The 3 s after an outage still count, because those ticks could not be read for a part of their
time in the ring, and the writers need a moment to resume.

**Test.** `test_tick_that_left_the_ring_before_an_outage_is_not_attributed_to_it` in `tests/simulation/test_outdated_loss_reasons.py`. Its earlier form gave
the tracker no reply at all. A process that starts during an outage is in that state, and needs the margin.

**Cost.** None.

**The 3 s after an outage.** They also excused full disks: in the simulation, 2.4 s of a `storage_full` loss was `frontend_down`. A writer that can read the front-end again but lacks
storage or capacity now ends its outage 0.5 s later. The test is in `tests/simulation/test_outage_margin.py`.

That file also has an expected failure for writers that are paused or dead as the outage ends. Nobody then sees when the front-end returned. Evidence comes only every few
seconds, so a shorter margin would call the end of every real outage `ring_overrun`.

A later attempt ended a past outage 0.5 s after its last evidence. The expected failure then passed, and so did the other simulation tests that name `frontend_down`, so that claim
is too strong: writers that keep running report while the range is still open. It was not kept. A writer that starts just after an outage relies on the margin, by reading, and the fault
tests on real clusters, which check loss reasons under load, were not run with it. It is the next thing to try.

The case of paused writers has since been fixed by [the rule that a reason needs evidence](../loss-reasons-need-evidence.md).
