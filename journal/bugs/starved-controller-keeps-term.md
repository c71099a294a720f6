# A controller with 2% of a core kept its term beside standbys with 20%

**Found by:** an independent model tester of the fixes to controllers.

**Symptom:** No handover in 25 s. Health alternated between `healthy` and `degraded`, and one `run next` exited with 3 after 21 s.

**Cause:** A controller was either starved or not, and [under a quarter of a core](standby-cpu-share-is-guessed.md) all counted as equally starved.

**Fix:** The starved active controller probes too, and heartbeats carry the mean share of the last 6 s. A starved standby is a successor if it has 5% of a core
and three times the active one's share. A first version compared the standby's worst probe with four times the active one's best. On a real cluster that
handed over in one of two trials, after 11 s: on three shared cores, standbys limited to 20% measured 5 to 13%, and the active one 1.5 to 5%.

**Result:** With the means, the term moved in 3 of 3 such trials, after 4.2, 6.4 and 14.5 s. That is over the 3 s that hold for an unlimited standby.
In the simulation, where nothing else competes for the cores, it moves within 3 s.

**Test:** `test_limited_standby_takes_over_only_with_several_times_the_share` in `tests/simulation/test_starved_controller.py`.

**Cost:** A starved controller probes for up to 0.2 s of every 2.2 s. One heartbeat field.
