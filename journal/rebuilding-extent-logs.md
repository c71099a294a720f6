# Rollback, migration, repair and archiving with extents

## Problem

With segments, a rollback of etcd had its own rebuilder (324 lines), and controllers remembered 5,000 sealed segments for
it. The new log also had to open the data of version 1 once, and to keep repair and archiving as they were.

## One retired lease for rollback and migration

Both give each slot one retired lease whose nodeset is every storage node, with a boot ID that no node has. The log
reconciler does the rest. In the simulation, writers have new leases 23 ms after the controller's election, before the logs
are rebuilt. Rollback seeds 0 to 229 pass.

The other option for the migration was to convert sealed segments to extents. It was not built: a segment includes gap
records that only the storage nodes know, and open segments, spools and backfill logs would still need a fence.

The choice has two costs. No gap is committed until every storage node has answered or is declared lost. And where two
owners stored the same ticks, the rebuilt log shows the higher epoch, where version 1 showed the earlier owner's.

| What went wrong | Fix |
|---|---|
| Storage has no gap records, so a forgotten loss of a settled run would become `not_requested` | While the lease is listed, the remembered runs and dumps count as requests. |
| An empty store gave records without logs, whose lease would count as fenced at once (found by reading) | The recovery lists every stream. |
| The first answer to a fence always shows one copy, so F7 would copy the whole backlog (found by reading) | Copies wait for the answers that are on their way. |

## Repair

An extent is split wherever its holders change, and each part lists the nodes that hold all of it. That replaces partial
replicas, and covers two incomplete copies that complete each other.

Porting the tests showed a regression. A version 1 owner that could not reach a segment's replicas read the whole ring again,
so `declare-lost` cost 10 s less data. A standby knows that those ticks are saved, and skipped them. Assignments now list
the ticks whose replicas are all down, and the owner saves them again when it has no other backlog. They are never gaps,
so appending them below the final tick is safe. Repair finds them when it searches all nodes.

## Archiving at the final tick

Planning from final ticks alone would cut files wherever each slot last committed. Files are planned from saved ticks
instead, and wait for the commit. A file that is due by size would then always end after the latest commit, so the
planner's clock stands still while one waits. The first file of a dump waits until the hole before it has left the ring,
so an older run's files can go first in those seconds.

## Followers

Skipping every pending range would drop data in an ordinary failover, and never skipping would hang a monitor behind one
dead storage node. A follower without a start tick skips after 15 s, which exceeds both the 10 s of P5 and the default ring.
The time counts from the first `pending` block, not from the last data, because a follower can be idle for hours.
