# Controllers that were all short of CPU time kept deposing each other

**Found by:** burst trials on `lab` and starts of `large` on one machine (`cells.md`, `live-followers.md`).

**Symptom:** Terms changed continually. In the simulation, with 0.5% of a core for every controller, the run controller's term
changed five times in 45 s.

**Cause:** One iteration of a starved controller's event loop can outlast the failure timeout. A standby that was just as starved
then took over, and the work of a new term made its own heartbeats late.

**Fix:** A standby that has been starved for a second waits 5 s longer for an active controller that last claimed its term and
said that it was starved too. A reported exit, a restart and a resignation are not delayed. With 0.3 to 0.8% of a core, no term
then changed between 10 and 45 s, and a failover finished. Neither `lab` nor `large` was run again, so it is not established
whether only one machine's cores keep `large` from confirming a run. The term still moved every 30 s until standbys
[measured their share](standby-cpu-share-is-guessed.md).

**Test:**
`tests/simulation/test_starved_controller.py::test_starved_standbys_do_not_depose_a_controller_whose_heartbeats_are_late`

**Cost:** If the active controller hangs or loses power while all are starved, the takeover is later by 5 s of the standby's
running time.
