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
