# Recovering from an older store

## Problem

If most etcd disks go back, run numbers and epochs repeat. Worse, a new owner would seal an old segment and record
`ring_overrun` over ticks that later segments hold.

## Detection

Revisions are no evidence, because they are reused. The marks are values that only grow: run and dump numbers, the
schedule version, the spec's generation, and a sum over the slots' epochs and segment counts. After a cold start the
controller also asks storage for its epochs. An ordinary failover compares five integers and waits for nothing.

Detection in the controller alone is too late, since the API numbers an alert without it. After any loss of contact
with etcd, the API therefore compares the control record with the controller's marks before it commits.

## Rebuilding chains

Fencing comes before the inventory. Otherwise a live owner could save into an idle open segment, which no node knows yet.

The variants were run in the seeded simulation, whose oracle checks every saved fragment with its epoch. "Any faults"
includes faults that exceed the design, a 3 s ring, and controllers that lose their memory in 30% of the seeds.

| Variant | Finding |
|---|---|
| The newest segment wins an overlap | Epochs decreased along a log, and a spool replaced data that an older owner had saved. With any faults, 13 of 300 seeds failed a check of epochs. |
| The older segment keeps what it knows to be replicated, and controllers remember sealed segments | 2 of 300. The two changes were not measured apart. |
| Seal everything | In 1 of 300 seeds with tolerated faults, a tail counted as saved with one copy. The last segment now stays open, so the takeover replicates it. |
| Controllers remember only the runs that they saw | A controller that had been down lost run records in 2 of 300 seeds. Each now reads the registry, and one that has missed transitions campaigns later. |

Leaving the last segment open had its own bug: the segment can start after its first stored tick, and the takeover
crashed on the earlier part of the tail. It now clips the tail.

With tolerated faults, 300 of 300 seeds pass. With any faults, no seed of 300 lost a saved fragment, but 7 differ from
the lost history, because storage cannot tell a listed segment from an abandoned one: in 2 a fragment has another
owner's epoch, and in 5 a gap record is shorter or gone. In the 4 of those that were examined, data had replaced it.
In one more, a rebuilt segment lacked ticks on one replica when the scenario ended, which is left to repair.

## Backups

A backup is a logical dump, because restoring etcd's own snapshot needs a tool that differs between versions and all
members stopped. `restore` merges instead of replacing: by the time anyone runs it the cluster has healed its live state,
and replacing would destroy the records of every run since the backup.

## A stop just before the blackout

One test run lost all of etcd about 0.2 s after a stop, and the run came back open. The likely cause is that the
controllers wrote their files at most every 0.2 s, so run state is now written at once. The write is still not part of the
command, so a window of one sync remains.
