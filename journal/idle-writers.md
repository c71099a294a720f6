# Idle writers

## Problem

`lab` used 4.3 cores with no run open. Each writer polled its front-ends, and reported to each of its peers, ten times a second.
Spreading an owner's standbys over more processes adds peers, so this was about to grow.

## Options

| Option | Verdict |
|---|---|
| No peer reports at all while no window is open | Rejected. A standby would not take over from a dead owner between runs, so the slot would be `degraded` until the eviction. |
| Slow reports, and a standby shortens its timer when a window opens | Rejected. An alert reaches writers up to a few tenths of a second apart. A standby that has it first would take its idle owner for dead. |
| Slow reports, and a writer that has ticks to save wakes the idle ones | Chosen. The owner's answer proves that it is alive, and a dead owner costs the usual standby delay. |

## A wrong guess

Polling the front-ends every 0.5 s seemed harmless, because streams were probed only once a second anyway. But a link counts as down
after two probes 0.5 s apart, and a probe that was due just after a poll slipped by a whole interval. Two tests of health between runs
failed. Every second poll now carries the probes, and a process is not idle while it suspects a front-end.

`tests/simulation/test_idle_writers.py` covers the three cases in the table. Its late alert is 0.35 s late. The standby may then
help, but must not take the owner for dead. `docs/performance.md` has the cores.
