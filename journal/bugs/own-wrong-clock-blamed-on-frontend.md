# A front-end that had recovered was blamed for the cluster's wrong clock

**Found by:** the seeded simulation (seed 710273).

**Symptom:** The cluster started cold while its front-end's clock was a day behind. Up to 0.5 s that was lost over 3 s after the front-end's recovery had the reason `frontend_down`.

**Cause:** The writers had taken the wrong clock. For the 2 s until the wall clock corrected them, each right reply seemed to have a clock offset, and counted as evidence of an outage.

**Fix:** Such a reply is no evidence if the wall clock agrees with it and not with the writer's clock.

**Test:** `test_frontend_is_not_blamed_for_the_clock_that_a_cold_start_took_from_it` in `tests/simulation/test_outdated_loss_reasons.py`. It was not tried on a real cluster.

**Cost:** None.
