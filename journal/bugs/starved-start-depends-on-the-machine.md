# The promise check required a run start from 1% of a core

**Found by:** CI, and then a model tester, whose repeats of `promise_check/test_control_plane.py` on 0.3.1 failed 7 of 16 times.

**Symptom:** `starve_all_controllers` held all controllers to 1 ms in every 100 ms, and failed if no run had started after 120 s. No data was lost in any run.

**Cause:** The system [refused starts that it could have confirmed](starved-health-report-expires-in-transit.md), which is fixed. But the step was wrong too. A start must be refused
unless reports of the last 3 s confirm capture, and whether a controller can process those with 1% of a core depends on the machine:

- The controllers use 6 to 17% of a core in this scenario. The throttle's signals are late by chance, so they got between 1.2 and 4.6% in intervals of 3 s.
- After the fix, 38% of a starved cell's own summaries were `degraded`, because it was behind with the writers' reports or with the schedule. Those refusals are correct.
- On virtual time, with the fix, health permits 133 of 133 starts at 0.7% of a core, 8 of 54 at 0.5% and none at 0.3%. So a machine half as fast reverses the result.
- A wait of 120 s cannot be used up anyway. The followers of final ticks need a controller, and give up after 120 s. One did so in a trial whose fault lasted 147 s.

With the fix and the original step, five trials started after 18 to 58 s.

| Option | Verdict |
|---|---|
| Fix the system only | It moves the threshold, and leaves no margin that a slower machine would keep. |
| A starved controller sheds its periodic work | Not built. From the profile we estimate a factor of 3, and it needs a change in every reconciler. |
| Raise the share after 30 s without a start | In use for a while. A [review](../changed-tests-0.4.0.md#third-review-triggers-packet-loss-and-steady-writers) showed that it is weaker: no window may open at 1%. |
| Stop the racing operators | They are what makes a torn run likely. |
| Open the window with a resume, and then try the start | Chosen. A resume needs no health report. |

**The step now** keeps 1% throughout, with the same operators and seeds:

1. It pauses and resumes the run, which must succeed, and waits for longer than the ring. Operators who draw a stop send it after that, because only a start could follow it.
2. It stops the run, which must finish during the fault, and requests starts until the fault is 90 s old. After a start it again waits for longer than the ring.

It no longer fails if there is no start and one was refused for `degraded` health. It prints that outcome. Two tests in `simulation/test_starved_controller.py` require
what that gives up, on virtual time: health must permit most starts at 0.7%, and a run must stop and another lose nothing at 1%.

The test then passed ten of ten trials on four cores, most of them beside other tests at the lowest priority.

**Still open:** Equally starved controllers changed their terms ten times in one fault of 147 s, and some terms ended before their winners became active. From reading, the
grace of `_compute_grace` applies only after a controller has claimed its term. Each change delays a stop or a start by about 10 s.

`simulation/test_starved_terms.py` is an expected failure for that cause: at 0.5% of a core, and with 6 s added to each activation, one failover took five terms in 40 s.
With 4 s added, or with nothing added at 0.1 to 0.4%, it took at most two. The real trial's activations were not timed.
