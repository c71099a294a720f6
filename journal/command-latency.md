# How long commands take

## Problem

Nobody had timed the commands. `python -m runctl.sim.bench.commands PROFILE` boots a cluster, takes a 5 s run, and times
each command three times, from process start to exit. It then adds 10,000 past runs through `store restore`, which took
3 s, and times the commands that read the history again.

## Figures

These are for `small`, before the change below, on a machine that other tests were using.

| Command | One run | 10,001 runs |
|---|---|---|
| Boot | 6.5 s | |
| Start-up (`status --help`) | 0.23 to 0.33 s | |
| `status` | 0.42 to 0.46 s | 0.38 to 0.41 s |
| `apply`, of an unchanged file | 0.57 to 0.82 s | |
| `get runs` | 0.41 to 0.55 s | 0.85 to 1.25 s |
| `get gaps` | 0.49 to 0.54 s | 0.45 to 0.53 s |
| `get config`, `servers`, `slots`, `processes`, `dumps`, `storage`, `events`, `alarms`, `files` | 0.39 to 0.66 s | |
| `report uptime` | 0.42 to 0.49 s | 0.53 to 0.67 s |
| `verify --run 1` | 0.50 to 0.84 s | |

`lab` booted in 9.9 s, and `large` in 46 s. On `large`, one call of the Python client took 1.9 s for the slots, and 4.3 s
to configure and start a run. **The other commands have not been timed on `lab` or `large`:** both attempts were stopped
at their time limits, at load averages above 200.

## Changes

Start-up and exit are more than half of most commands, so they came first. Figures are CPU time, in alternating runs.

| Change | Before | After | Kept |
|---|---|---|---|
| `gc.freeze` at exit, so that the interpreter's final collections skip the imported objects (`status --help`, 9 runs) | 0.25 to 0.46 s, median 0.41 s | 0.17 to 0.27 s, median 0.20 s | Yes |
| A higher collection threshold during imports (importing the client, 7 runs) | median 0.44 s | median 0.43 s | No |

The runs are noisy, and the difference of the minima, 0.08 s, is the safer estimate of the gain. The rest is mostly the
import of Typer, httpx and pydantic.
