# A term moved every 30 s among starved controllers, or stayed with a starved one

**Found by:** the simulation (`bug-starved-controllers-depose-each-other.md`), and a promise check on `lab` in which no cell controller
replaced one with 2% of a core within 3 s.

**Symptom:** With 1% of a core for every controller, the run controller's term changed four times in 70 s. And if all controllers had
been starved for a moment, an active one that was starved 8 s later kept its term beside two healthy standbys.

**Cause:** A standby has too little to do to notice a limit, so its fitness was guessed: it counted as healthy 30 s after it was last
starved. That was too soon under a lasting limit, and too late after a short overload of the machine.

**Fix:** A standby measures. While the active controller or itself was recently starved, it computes for 40 ms every 2 s, and counts as starved
if it gets under a quarter of a core. That allows a recovery after 6 s. The `lab` trial left no log, so a short overload before its step is
only the likely cause. On `small`, the same step and seed passed. [Six later trials on `lab`](../overload-feedback.md) took 1.0 to 2.4 s.

**Test:** `test_term_is_not_passed_around_among_standbys_that_fit_under_the_limit` and `test_standby_that_was_starved_earlier_takes_over`
in `tests/simulation/test_starved_controller.py`. Both fail without the fix.

**Cost:** 2% of a core for each standby while the active controller is starved. A term can still move once when starvation begins,
because a late heartbeat looks like a failure until its sender has said that it is starved.
