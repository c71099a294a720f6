# A control plane in cells

## Problem

One Python loop served commands and did the bookkeeping of every slot. A start on `lab` took 0.9 s in 0.2.0 and 0.2 s in
0.1.0, and `row-loss` on `large` did not finish. The work queue bounded each iteration, but not the total.

## Decision

Every server with the `controller` role runs one run controller and one controller per cell, each a process with its own
term. Both have the kind `controller`, so a script that pauses "all controllers" still stops the control plane.

| Choice | Reason | Rejected |
|---|---|---|
| Cells are part of the resolved spec, and a slot or server keeps its cell (`model/cells.py`). | A cell's controller gets a spec with only its own slots and servers (`ClusterSpec.select_cell`), so placement, repair and health needed no change. | A pure function of the file: one added server would move healthy slots. |
| The run controller keeps a long poll to each controller of a cell. | It is as quick as a push, and the age of a summary is measured on the receiver's own clock. A standby holds the poll, so a new term is seen at once. | Notifications: one that waited in a socket looks new. |
| API servers and archivers send requests about slots straight to the cells (`node/cell_client.py`). | Replies that grow with the slots never cross the run controller. | Forwarding them. |
| Agents report to the run controllers, and not to a cell. | They need that connection for declared processes anyway, and a cell without a controller then stops no transition. | The design's drawing, in which agents belong to cells. |
| A cell plans archive files, but the run controller commits the trims. | Withdrawing a lost file and trimming its ticks must exclude each other. One lock in one process does that. The cost is one trimmed tick per log in the run controller. | Trims by the cells. |
| Nobody watches the slots' records and extents. A cell's controller lists its own at the start of its term, and after a commit that is refused or has an unknown outcome (`etcd/mirror.py`). | Only the active controller writes them, so the results of its commits keep its copy current. No stored key moves. | One watch of all live keys, which was built first: every controller then received every cell's commits, which `large` could not sustain. A prefix per cell, which needs a migration of every key. |
| After a rollback, the run controller writes one key per cell, which every commit of that cell compares. | A cell that noticed nothing can change nothing. | |

Commits do not compare the directives for `declare-lost`. A cell that has not seen a declaration only waits longer. One
that has not seen its end lists the node in no new lease, so it cannot give up data that was saved afterwards.

## Measurements on separate machines

[Scale](../docs/scale.md#cells-on-164-machines) has the method. Each row is one trial, in their order. None of the finished trials lost data
or moved a healthy slot, and each passed the audit.

| Profile | Change before the trial | Promotion, s | Settlement, s | Start, s | Stop, s | Busiest cell controller in a run, cores |
|---|---|---|---|---|---|---|
| `large` | Every controller watches all keys | Did not finish: `controller_behind` | | | | |
| `production` | | 3.6 | 0.63 | Up to 0.20 | 0.8 to 1.6 | 0.22 |
| `large` | Slots' keys are listed, not watched | 16 | 30 | 0.47 to 0.84 | 0.74 to 1.7 | 0.56 |
| `large`, with a sampling profiler on each controller | Reports have their own budget, and endangered slots are one work item | 6.3 | 12 | 0.57 to 1.2 | 0.71 to 2.4 | 0.75 |
| `production` | A stop returns at `is_saved` | 3.5 | 0.38 | 0.11 to 0.23 | 0.35 to 0.54 | 0.29 |

With one budget for all priorities, the reports of 750 slots used all of it, and promotions ran only in the millisecond that is kept
for the oldest item. That explains the 16 s.

## What stands in the way on `large`

The profile of a cell controller with 750 slots is flat. These are shares of its samples in the last `large` trial:

| Work | Steady run | Ten runs back to back | After the row's loss |
|---|---|---|---|
| Applying reports | 24% | 20% | 18% |
| Receiving and decoding | 12% | 7% | 7% |
| Observing slots for health | 9% | 7% | 8% |
| Summaries | 9% | 7% | 3% |
| Log decisions | 5% | 20% | |
| Leases and assignments | 8% | 4% | 20% |

No single function is worth a factor of two. A cell of `production` has a fifteenth of the slots and settles thirty times as fast, so
smaller cells are the next option: `large` has 24 front-ends and could have 24 cells. That has not been tried. On one machine it
would triple the controller processes.

etcd is the other limit. A commit of one slot's record and extent costs it 153 µs of CPU, or 87 µs with `GOGC=100` instead of 25, and
117 µs without the extents' comparisons. One commit for each of 6,000 slots therefore takes about 0.9 CPU-seconds. Neither setting was changed.

On one machine of 32 cores, `large` boots but has not started a run. The nine cores of the control plane were saturated: three by cell
controllers, 1.7 by etcd, 1.4 by the run controller, API servers and simulator, and about four by unrelated jobs. The other cores were 30%
idle. Controllers then declared themselves starved, and terms changed continually. It has not been tried on an idle machine.
