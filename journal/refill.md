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

The rule: **a restarted node copies the ticks that an epoch has on fewer than `replica_count` racks.** The first rule, which let any one epoch's copies suffice, [lost data](bugs/refill-skips-duplicated-ticks.md). `log/refill.py` decides, and `storage/refill.py` uses repair's transfer.

| Detail | Reason |
|---|---|
| Copies count by epoch, with the admissions | A failover leaves a stray copy under another epoch. If it counted, two wipes could leave only that one, in another nodeset. |
| A member of a valid lease's nodeset counts only the copies in it | Its fence asks no other node. Other nodes copy too, because repair may have made them replicas. |
| A copy of another epoch's chunk gets an admission | Otherwise the epoch would never count as restored, and a fence could omit the tick. |
| A tick must be missing in two scans | An append in flight is on one node too. With one scan, a node with an intact disk copied some. |
| A node does not wait for a silent peer | At first it did, unless its disk had no files. But an older disk looks like an intact one, so two rollbacks beside a failed node lost data. |
| Half of the time, after the appends, and only while a dump would still fit | Capture comes first. |
| Logs in random order, and a new scan after 5 s | Nodes that refill at once would otherwise all copy the same ticks. |

## When it starts

| Trigger | Outcome |
|---|---|
| No connection to a controller | Rejected. A controller without etcd stays connected, and in a cold start every node would ask every other. |
| The disk is empty | Rejected. It misses rollbacks. |
| The node still serves a rejoined lease after 3 s | Chosen. A controller that works replaces such a lease. Alone, it missed an outage in the middle of a repair, and every node that rejoins no lease. |
| Every outage of the control plane | Rejected. Every node would ask every other when the cluster is weakest. |
| No controller with etcd has answered for 7 s, and the last one said that a lease or extent lists an earlier boot of the node, or none has answered this boot | Added. A node whose repair has finished stays quiet in an outage. |

A restart with an intact disk costs two inventories of each node of the cell, if no controller reacts in time. So does a cold start whose controllers take over 7 s.

If another node is down meanwhile, the restarted node also copies that node's data, as repair would. That takes up to half of its time, and space until the ticks are archived, but always leaves room for a dump.
The test that forbade this copy could not hold together with the test of an older disk, so it now checks that nothing else is copied. A bound from the disk's newest tick was considered, but repair and look-backs write old ticks at any time.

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

A second lost disk destroys data if it has the last copy before the refill has ended. A refill pauses while its disk has no room for a dump.

A node refills another cell's ticks only while it is in a nodeset of that cell. After a restart it has no other evidence of a loan. Copying without that evidence would put ticks where their cell's controller
does not search, and the true replicas would count those copies. So a lent disk that has left all of the borrower's nodesets, but has not been evacuated yet, is not refilled. `tests/simulation/test_refill.py` has an expected failure.
