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

### A second pass

A sweep with overlapping faults before the rollback, and a new check that no segment ID is listed twice, found these causes.
Seeds change with the code, so each is pinned by a test in `test_rebuild.py`, and their gains were not measured apart.

| Cause | Fix |
|---|---|
| The unacknowledged tail of a sealed segment came back after its successors, with one copy | Segments that are older than a sealed one are ignored if a newer one starts at its end. |
| A spool replaced the tail that a bridge had linked, which changed epochs or made them decrease | A segment whose data is just an earlier owner's tail counts as a bridge. |
| Unacknowledged data lay under a loss that the index lists | Remembered losses cut such a tail. |
| A spool repeated a gap record from the middle of an older segment, and split it. Repair tracks one piece per ID. This was in 11 of 600 seeds, and the oracle had not looked for it. | Pieces are joined wherever that hides no data. |
| A node that lacked the end of a segment was listed as its replica | It is listed as a partial copy. |
| A settled dump's `alert_late` ticks are `not_requested` in the logs, so they vanished with the controllers' files | They are derived again from the remembered records (`test_store_rollback.py`). |

A wrong guess: that any newer segment which starts at an old tail inside a spool is a bridge. An ordinary successor of an
abandoned takeover looks the same, and the rule made epochs decrease in 1 of 600 seeds.

About 1.5% of such seeds (9 of 600) still differ from the lost history, by an epoch or by data in place of a gap record. That
is inherent: the disks can be identical whether or not etcd listed a segment, and preferring the gap could lose saved data.
Closing it needs a "listed" flag in the log format.

### A third pass

`play_rollback` ran with overlapping faults in place of single ones. 6 of 600 seeds disagreed with the oracle, and one of them
exposed a bug. A spool that etcd never listed held data inside a `ring_overrun` record of the next owner's segment, and split
that segment into two pieces with one ID, of which repair tracks only one. Only a bridge starts before an older listed segment,
so a newer segment that does so and is no bridge proves that the older one saved nothing. The rebuild uses that proof only to
join a split segment, because a wrong proof would hide saved data.

After the fix, 11 of 1,200 seeds disagree, including the same 6. The oracle was not changed for them. Each was replayed, and each
is a difference that the guarantees list:

| Seeds | Difference | Why it remains |
|---|---|---|
| 5 | A fragment has another owner's epoch. | The newer segment starts inside the older one, or with it. A successor of an abandoned segment does that, and so does a spool behind a listed one. |
| 4 | Unacknowledged data replaces a `storage_full` or `not_requested` record. | The data lacked a copy, but so does saved data after a disk's rollback. |
| 1 | In the seed that exposed the bug, a backfill log gets `storage_lost` before an abandoned spool. | A wiped bridge leaves the same hole. |
| 1 | A run's record is missing. | A blackout erased the readout processes' memory, and simulated controllers have no disk and no agents. |

## Backups

A backup is a logical dump, because restoring etcd's own snapshot needs a tool that differs between versions and all
members stopped. `restore` merges instead of replacing: by the time anyone runs it the cluster has healed its live state,
and replacing would destroy the records of every run since the backup.

## A stop just before the blackout

One test run lost all of etcd about 0.2 s after a stop, and the run came back open. The likely cause is that the
controllers wrote their files at most every 0.2 s, so run state is now written at once. That left a window of one sync. The commit
that finishes a transition, which commands wait for, now waits for the active controller's file, for at most 0.25 s so that a
slow disk cannot block run control. That alone fixed only 1 of 6 seeds, because a standby with an older file won the election
after the blackout. A controller now campaigns later if a peer's marks are ahead of its own record.

## Controllers that forget too

The rollback test had been relaxed to accept `alert_late` gaps when the controllers restart without their files. The cause
was not the log's `not_requested` records: a stopped run came back open, and so requested ticks that had left the ring.
Ending such a run at a guessed tick would stop the capture of one that is really open. Instead each schedule now carries the
control record, readout processes and agents keep the latest form of each run and dump, and the recovery asks up to 32 of them.
The test again demands no loss, and now also that every run and dump keeps its record. 300 of 300 seeds pass.

## An unexplained stall

On a loaded machine, one run of the cluster test lost 8.9 s of the slots whose owners had lost power with the etcd servers: the
new controller committed nothing for 13 s. A member's removal had just timed out, and its learner then took 11 s to catch up,
so etcd itself was probably stalled, which is a documented limit. The logs could not prove that, because the recovery was
silent until its first commit. It now logs each attempt, and waits 10 s instead of 2 s for its registry reads.

A removal that times out and stalls all of etcd is the symptom of finding 9 in [chaos](chaos.md). At that time a survivor whose report was late,
as on a loaded machine, counted as having no stalled connection. That was fixed a day later, with
`test_rejoining_member_keeps_its_old_id_while_a_survivors_report_times_out`. That it caused this stall is likely, but not proven.

## An alert recorded in the older store

The cluster test failed in 2 of 6 runs with a settled record whose ticks were not all saved. The logs showed the active
controller still committing after etcd had come back, before its mirror noticed the rollback. By reading, it can then record
an alert from the agents as a new dump, which the recovery does not find in the remembered control record and marks as
settled, so the dump is cut short. Recording an alert now refuses a control record that is older than the mirror's.
