# Reports over 100,000 runs

## Problem

With 100,000 runs added by `store restore`, `/runs` and `/reports/uptime` outlasted the client's timeout of 10 s. The report went on in its thread
after the client had left, so a client that failed over could load every API server.

My first guess was the number of runs. But outside a cluster, the report over 100,000 settled runs of 600 slots took only 2.7 s of CPU time. On the
cluster, the restore had started a rebuild, in which every log of every run is `pending`, and gaps were computed log by log. A lost archive does
the same. The cost was runs times slots, and `lab` has 25 times the slots of `small`.

## Changes

| Change | Why |
|---|---|
| `CaptureSnapshot` groups the logs that have the same losses, progress and exclusions, and computes their gaps once. | This is the factor of slots. On 4,000 random histories, gaps and uptime equal those of the old code. |
| Uptime tallies the runs without pauses and exclusions together. | With the grouping, 2.7 s became 0.7 s outside a cluster. |
| `consume_in_thread` ends a computation at its next run when the request is cancelled. | A thread cannot be cancelled. |
| `/runs` encodes its rows in that thread. | FastAPI did it on the event loop, which alerts share. |
| The registry is read in pages, under a lock, and remembers its unsettled numbers. | Concurrent requests each read all of it, and a cancelled one kept nothing. One old open run also made every listing read all later runs again. |

Joining consecutive runs into one record was rejected on paper: the cost returns as runs times the number of logs with a loss of their own.

## Results

`small` on four cores, 15 s after the restore, with the rebuild in progress. One cluster for each column, and three requests, or one if it took over 15 s.

| Request | Before | After |
|---|---|---|
| `/reports/uptime` | 45.4 s | 3.8 to 3.9 s |
| `/runs?limit=100000`, 58 MB | 33.4 s | 5.4 to 6.2 s |
| `/runs?limit=1000` | 0.34 to 0.38 s | 0.10 to 0.12 s |
| `/metrics`, first and later | 0.72 s, 0.31 to 0.39 s | 0.48 s, 0.10 to 0.12 s |
| `/gaps`, first and later | 2.6 s, 0.45 to 0.49 s | 0.13 to 0.16 s |
| The first listing of an API server | 2.6 s | 2.7 s |

The reported 11 s of `/metrics` did not occur here. It computes gaps only for runs with a loss, which these did not have yet, and it uses the same
grouping. The report over all time still takes time in proportion to the runs in its period, and not to its answer.

## Test

`tests/unit/api/test_long_history.py` counts computations and reads, and has no timing target.
