# A starved controller

With 2% of a core, a controller still runs for 2 ms in every 100 ms, which is enough for its heartbeats. So it kept its
term, and commands took 6 s.

| Option | Outcome |
|---|---|
| Standbys time a request to the active controller | Not built. It also deposes one that is busy with a rack's recovery, and its successor is as busy. |
| The controller yields when its timers are late | Not built, for the same reason. |
| It yields when its own CPU time does not explain the lateness | Chosen: in the last second it waited for over 60% and computed for under 15%. |

One long pause counts as at most 0.25 s, so a controller that wakes is not starved. It yields only to a peer that has not
been starved for 30 s, because a standby can fit under a limit that an active controller exceeds. The thresholds were
reasoned from the period of `slow-cpu`, not tuned.

In `test_starved_controller.py`, `test_healthy_controller_takes_over` fails on commit 52dfffc, where the term stays. The
other test requires the term to stay when the controller is saturated by its own work, or when all are starved.

The simulation can now charge CPU time for each callback of a process, and give it a share of a core. Seeds use that to
starve one or all controllers, and to saturate them. Outside those faults, callbacks still cost nothing.
