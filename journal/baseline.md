# Baseline

Commit `accf395`. Command: `runctl bench rack-loss --profile lab --trials 1 --seed S --json`, six times with new seeds,
on an otherwise idle 32-core AMD EPYC virtual machine with one ext4 disk. Each trial booted 140 servers, 600 slots and 400
supervised processes and orphaned 66 slots. None lost a tick or moved a healthy slot, and every audit passed.

| Figure (s) | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `rack-loss` peak unsaved age | 3.400 | 0.767 | 0.716 | 0.712 | 0.924 | 0.722 |
| `rack-loss` least ring headroom | 1.615 | 9.213 | 9.264 | 9.268 | 9.056 | 9.258 |
| `rack-loss` resume | 1.508 | 0.683 | 0.617 | 0.636 | 0.838 | 0.637 |
| `process-kill` resume | 0.065 | 0.094 | 0.076 | 0.092 | 0.115 | 0.070 |
| `transitions` start | 0.404 | 0.376 | 0.241 | 0.186 | 0.273 | 0.259 |
| `transitions` stop | 0.346 | 0.346 | 0.314 | 0.219 | 0.290 | 0.304 |
| `transitions` alert | 0.704 | 0.653 | 0.654 | 0.760 | 0.793 | 0.773 |
| `transitions` status | 0.384 | 0.233 | 0.086 | 0.127 | 0.124 | 0.083 |

Trial 1 was the first load on a new virtual machine, whose processors waited 69 s in total for the host. Its look-back
alone took 3.4 s, and the fault fell inside it.
