# Fewer reports from steady writers

## Problem

The active cell controller of `lab` used 0.31 to 0.41 cores for 440 reports a second, with or without a run, and a report was 45% of an idle writer's CPU time. Over half of a
report's cost in the controller is the transport, so a smaller report would not do.

## Options

| Option | Result |
|---|---|
| A longer progress interval in large cells | Not built. About 20 timers derive from it, those of faults too, and `large` has 0.5 s already. |
| The heartbeat datagram renews the latest report | Not built. It proves only that the event loop runs, and a run's saved ticks would still need reports. |
| Every steady writer reports once a second | Not chosen. A slot is `degraded` 2 s after its last proof, so every cluster would have 0.9 s of slack instead of 1.6 s, and small ones would gain nothing that matters. |
| The controller allows a deferral that limits its cell to about 150 reports a second, and a writer uses it only while it is steady | Chosen. Cells of up to 37 writers are unchanged, `lab` reports every 0.75 s and `large` every second. |

## Why no fault is noticed later

- A report states its deferral, and counts as current for that much longer. The controller withdraws the extension when the writer's heartbeats stop, so a dead writer's report expires as before.
- A writer checks its slots at each timer, and reports as soon as one is behind, has a fault or is taken over. A change of a storage connection ends the deferral too.
- Health counts from the last proof of progress, so a rarer proof can only make `degraded` come sooner.
- The first and the last save of a window were already reported at once, so a stop does not wait for a deferral.

What is later, by up to the deferral: the saved ticks that the controller shows to readers, a storage node that a writer bypasses, and the first report through a peer after the controllers are cut off.

With the deferral forced on in every cell, seeds 0 to 119 of the simulation passed. `tests/simulation/test_steady_reports.py` keeps the cases above.

## Gain

A writer sends 0.10 reports per flush interval with the longest deferral, instead of 0.40. On `lab`, the cell gets about 150 a second instead of 428.
In single profiled trials just after a boot, its active controller used 0.30 cores instead of 0.40, and the writers 1.43 instead of 1.65. The first of those trials had a busier host.
