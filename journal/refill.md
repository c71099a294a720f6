# Refilling a disk without a controller

**Problem.** A tester cut the control plane, saved a dump, and wiped two storage disks 15 s apart. Five slots lost the dump, which had been confirmed as saved. Rolled-back disks did the same.
A node that [rejoins](rejoin.md) copied fences and no data, and only a cell controller repaired.

[The first verdict](bugs/shrunken-nodesets.md#two-empty-disks) was that repair needs etcd, because only the extents say what a node held, and a copy counts only once it is committed. Both halves were wrong.
The peers' inventories show which ticks lack a copy. And a copy needs no commit: a fence lists what a node holds whoever sent it, and repair searches every node for a committed extent that its replicas lack.

## What a node should hold

| Design | Outcome |
|---|---|
| Each append names its copyset, and the nodes store that | Not built. It is exact, but changes the append path and the disk format, and knows nothing of repair's copies. |
| The writer sends its extents to a restarted node | Not built. A writer keeps 500 uncommitted extents of a log, and fails with the rack of its first node. |
| Writers remember each disk's position, which reveals a rollback | Not built. It changes every append's reply, and an interrupted refill would need a durable marker. |
| Copy all that the nodeset holds | Rejected by estimate: 2.5 times the node's share, after every restart. |
| Count the copies in the peers' inventories | Chosen. It has no state, so it resumes after another restart, and it treats empty, older and damaged disks alike. |

The rule: **a restarted node copies the ticks that no epoch has on `replica_count` racks.** `log/refill.py` decides, and `storage/refill.py` uses repair's transfer.

| Detail | Reason |
|---|---|
| Copies count by epoch, with the admissions | A failover leaves a stray copy under another epoch. If it counted, two wipes could leave only that one, in another nodeset. |
| A valid lease's ticks are copied only into its nodeset | Its fence asks no other node. Other ticks may go to any node of their cell. |
| A tick must be missing in two scans | An append in flight is on one node too. With one scan, a node with an intact disk copied some. |
| Unless its disk had no files, a node waits until all that could hold the tick have answered | Without this, a node with an intact disk copied the data of a peer that was only down. |
| Half of the time, after the appends, and only while a dump would still fit | Capture comes first. |
| Logs in random order, and a new scan after 5 s | Nodes that refill at once would otherwise all copy the same ticks. |

## When it starts

| Trigger | Outcome |
|---|---|
| No connection to a controller | Rejected. A controller without etcd stays connected, and in a cold start every node would ask every other. |
| The disk is empty | Rejected. It misses rollbacks. |
| The node still serves a rejoined lease after 3 s | Chosen. A controller that works replaces such a lease, and a cold start has no rejoin. |

A cluster in which no storage node restarts sends no new message and has no new timer. A restart with an intact disk costs two inventories of each node of the cell, if no controller reacts in 3 s.

## The invariants

A copy keeps its epoch and is no append, so no fence changes (F2), and the ticks of a dropped epoch are still omitted (F4). A refilled node stays a restarted node, whose answer proves no absence (F3). So the models are unchanged.
That is also why a node may vote and answer during its refill. Making it wait would take a node from capture for as long as a disk takes to fill.

A node can copy ticks that were never saved, as a fence does (F7). If their lease was dropped without them, the log stays right, but the audit would take the two copies for a save. No trial has shown that.

## Results

All times are from a busy machine.

| Trial | Before | Now |
|---|---|---|
| The tester's script on `six-racks`, with empty and with older disks | Five slots lost a dump | No loss, in one trial each |
| The same with all six disks in turn, from 5 s after an alert for 30 s | Not run | No loss. Each disk was refilled 5 to 8 s after its fault. |
| `tests/simulation/test_refill.py` | 9 of its scenarios lose data | They pass, with five seeds each |
| 41 seeds of six faults each: a random rack or node loses power and its data, sometimes with a second rack | Not run | No loss |

Of the 1,241 other simulated scenarios, 22 now scan, and four of those copy. The four are the mixture `restarts`, which has older disks. None had to change.
The effect of a refill on a dump at real rates was not measured.

**A wrong guess.** A test expected that trimmed ticks are never copied, and I twice blamed its precondition. But a node learns only the trims of the logs that it holds. When both nodes of a copyset have lost theirs, the
older disk's archived ticks are copied once more. The next controller has them deleted, which the test now checks.

## What stays open

A second lost disk can still destroy data during a refill, and in these cases. The first two have expected failures.

- **An older disk, while another node is down.** The copy that seems to be missing may be on that node. Copying anyway passes the test, but then every restart beside a failed rack would copy that rack's data during the outage. The refill starts when the node returns.
- **The control plane fails during its own repair,** after it has replaced the leases. The node then has no rejoined lease. Scanning at every outage would cover it, but makes every node ask every other when the cluster is weakest.
- **A node that rejoins no lease,** because it is in no nodeset, or more than two racks have restarted at once. A lent node refills another cell's ticks only while their lease is valid.
