# Duplicates from lost messages between writers

## Problem

`bench noise` on `small` saved 6 to 7% of its data twice, against a limit of 5%. [A slower takeover](overload-leads.md#duplicates-in-noise-on-small) had not helped.
We matched each duplicate with the writer that had saved it first, and found three causes.

| Cause | Change |
|---|---|
| TCP repeats a lost report after 0.2 s, and a standby ignored all heartbeats until then. Each false takeover causes more reports, and so more losses. After a partition, the backoff hides the other writer's saves for longer still. | A heartbeat goes beside each report. Its extents always count, and it proves liveness if only reports without a change of lease or state are missing. A late ring reply first reads the heartbeats. |
| One lost heartbeat starts the standby. | A peer that has taken over needlessly gets each heartbeat twice for a minute. |
| A dormant writer that misses its one heartbeat per second saves that whole second again. | It wakes the silent owner while it waits for the standby, which delays no failover. |

## Results

Percent of the data. The real trials are from a busy machine, on 4 cores.

| | Before | With the first two changes | With all three |
|---|---|---|---|
| Virtual time, seeds 1 to 3, with every duplicate | 5.5, 5.2, 5.7 | 4.3, 3.1, 5.4 | |
| `tests/simulation/test_noise.py`, seeds 1 to 6: mean and range | 4.7 (3.3 to 6.4) | 2.6 (1.9 to 4.0) | 3.0 (2.1 to 4.6) |
| Real stalls of one seed, for 50 and 70 s | | 5.1 | 2.4 |
| The dormant writers' long duplicates in those | | 1.1 | 0.2 |
| `runctl bench noise --profile small --duration 2m --seed 90417` | 7.2, in 6 minutes | 7.2 | 5.2 |

The simulation did not show the third change's gain, so we nearly dropped it. Only the real trace showed that the dormant writers were the largest part.

What remains is mostly one or two flushes that both writers save at the end of a stall. Rare bursts come from saving ticks again whose whole copyset was down, which is intended.
