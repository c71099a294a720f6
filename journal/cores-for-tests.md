# Each test has its own cores, and a failure keeps its evidence

## Problem

CI took 36 minutes and had failed two of its last four runs. Nine clusters shared 32 unpinned cores, with timeouts of 0.15 to 0.6 s, so a neighbour's boot
was an unplanned fault: one `small` cluster leaves 0 to 8% of four cores idle for the three seconds of its boot, and about half in a run. Two failures "with 2% idle CPU"
had never been traced, because a failure kept only 400 lines per process, in a file that CI discards.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Retry a failed test | | Several past failures were real bugs. |
| Pin worker N to cores 4N to 4N+3 | | Simple, but `two-cells` needs ten cores and a simulation one, so each size needs its own stage, and each stage waits for its slowest test. |
| A pool of cores, from which each test takes what it needs, in the order of the collection | The cluster tests took 152 minutes of test time, and 26.9 minutes on six sets of four cores: over 90% of those sets' time. | Chosen. It is 100 lines on `fcntl` byte locks, which a killed worker releases. |
| Three cores per `small` cluster | It would allow ten clusters instead of eight. | Not tried: a dump or a benchmark uses three to four. |
| Simulations at idle priority on the clusters' cores | The tests on virtual time need 64 core-minutes. | Not needed: they fit beside `lab`. |
| Real clusters beside `lab` | | They would share its disk, which takes 220 MB/s in a dump. Only the few of `make test` do. |

The fault matrix now has fixed groups of six, so a case always follows the same cases. Hypothesis is derandomized.

## The target of 25 minutes is missed

The cluster tests alone need 152 / 8 = 19 minutes on 32 cores: 29 of their minutes are the fault matrix, 29 the store, 21 declared processes, and 14 in all are boots in fixtures.
`lab` needs 10 more on 24 cores, most of it three real dumps of 100 s. Both wait for real time, and dropping or shortening them would weaken fault tests. So the time falls only if a
cluster needs fewer cores: at two for `small` and twelve for `lab`, all of it would fit into about 15 minutes.

## What the first pinned run found

None of its failures came from timing. Of the 799 tests of `make test-extended`, three failed, and so did four unit and simulation tests:

- Five had not followed a change of the product or of the rule for expected failures.
- One ran `asyncio.run` in a module whose fixture keeps Playwright's loop, so it failed only after certain other tests.
- **One came from a new release of uvicorn.** Two installs an hour apart got 0.59 and 1.0, which has its own limit on headers and its own message. We had assumed that a commit's result
  depends only on the commit and the machine. CI now installs from `.ci/constraints.txt`.

By mistake, six other clusters ran on the cores of `lab` in that run. The test at 30% of the disk's roofline then kept 1.9 s of headroom against its limit of 2 s, and its report showed 0 to 2% idle time in those
seconds. So the report tells such a failure at a glance. That test keeps the whole machine.

The two failures that made the suite go from ten clusters to nine cannot be traced now, since nothing was kept. Their symptom, a lost look-back and a late move without idle time, matches
[the loops of an overload](overload-feedback.md). The sender of the signal that once ended two simulator processes is still unknown.
