# Loans between cells

## Problem

A cell's controller saw only its own servers. That broke two things.

- P5 counts the whole cluster's capacity, but a slot stayed without an owner, or without storage, while the next cell had room.
- A store of 0.2.0 has leases and extents on any server. A controller took another cell's writer for one that had left the
  configuration, could not fence another cell's disk, and took other cells' epochs on its own disks for a rollback.

## Options

Only the loan was built. The transfer was rejected by reading the code, so it has no figures.

| | Transfer the slot, as the design says | Lend the capacity |
|---|---|---|
| Who has the slot | Changes at run time. API servers, archivers, each mirror's key selection and the closing of runs take it from the spec today, and all would follow the records. | Never changes |
| Rollback marks | A cell's mark is the sum of its slots' versions, so it needs a correction that itself survives a rollback. | Unchanged |
| A cell without storage | All its healthy slots change controller, which then has twice its limit. Their owners either move, or report to another cell. | New nodesets for the same owners |
| Using other cells' daemons | Needed too, for the old leases and extents | Needed |
| Cost when nothing is short | A field in each record | None |

The transfer needs everything that the loan needs except the shares of capacity, and more.

## Decision

| Choice | Reason | Rejected |
|---|---|---|
| Membership follows from the leases and extents (`cell/foreign_members.py`). Only capacity is recorded. | An upgraded or rolled-back store has no record to trust. No ordering between a record and the leases can go wrong. | A loan of no capacity for each server that is named. |
| The cells decide, by compare-and-swap of one key. A cell only gives capacity away, and stops using it before it commits. | Only the lender's ledger knows its grants in flight. | The run controller, from summaries: they are up to 0.125 s old, so it needs a handshake with the lender anyway, and a third election can delay it. |
| The borrower invites the daemon. | It works while the daemon's own cell has no controller. | Telling it through its own cell. |
| A request is made when a server counts as down. | The auxiliary writer can then start before the eviction. An unused loan moves no owner. | Waiting for `no_capacity`, which comes after 3 s of a look-back's 5 s. |
| A foreign disk that is not on loan counts as draining. | Nodesets and repair then leave it with no new code. After an upgrade, this copies most unarchived data once. | Waiting for the archive to trim it, which never happens without archivers. |
| The run controller asks every cell about a drain or a declaration, and ends declarations. | It needs no knowledge of loans. The disk's own cell used to end a declaration, possibly before the borrower had recorded its losses. | Asking only the recorded borrowers. |
| Foreign members do not count in elections. | A standby that still hears hundreds of released daemons would take the active controller for cut off. | |

## Figures

The oldest unsaved fragment after a power loss, on virtual time. There are two cells of three slots, and the first has no spare
readout capacity (`tests/simulation/lending.py`, two replicas, seeds 1 to 3). Nothing was lost.

| Lost in the first cell | Seconds |
|---|---|
| One of three readout servers | 0.16, 0.15, 0.16 |
| All readout servers | 1.95, 1.82, 1.64 |
| Two of three disks | 1.12, 1.14, 1.15 |
| All disks | 1.16, 1.15, 1.27 |

Seeds 0 to 239 of the seeded simulation passed on such cells, with a check at every commit that no process has more owners than
capacity. The test of a commit in flight fails if the lender does not stop using the room before it commits.

## What went wrong first

- A lender lent room in the instant before it noticed that the same failure had hit it too, and then had to borrow. It now counts
  its suspected processes as failed.
- A loan never ended while a standby stayed on the returned process. A writer now leaves a process in which its cell has no share.
- The first real test had 752 slots on eight processes, on an overloaded machine. The controller fell behind, and borrowed a second
  time for the same failure. The likely cause is that it took late reports for stalled slots, so those now count only while it
  hears most writers. The test now divides `small` into two cells; the large case was not repeated.

## Limits

- Nothing is borrowed for standbys.
- A change of loans or members makes the lease reconciler visit all the cell's slots, as a new configuration does.
- After an upgrade, each cell's controllers connect to most of the cluster's daemons until the old leases and extents are gone, and
  after a rollback to all storage nodes. Neither has been measured on `large`.
- A lent disk's dump reserve covers only its own cell's slots.
- If etcd is rolled back while the borrower has no controller, the lender can fill room that the borrower's old leases still use.

## Replaced tests

`test_cell_outage.py` cut a cell's controllers from that cell's servers only, and expected the outage to last. No controller can tell
that cut from a power loss of those servers, after which P5 requires the slots to resume in the other cell, and they now do. The file's
cells are therefore cabled separately for that cut, with the same faults, timing and assertions. `test_cell_loans.py` has the cut with shared cabling.

The changed order of events there exposed an unrelated bug. A controller that woke from a 13 s pause still had the schedule from before
a stop, and recorded 0.25 s after the run's end as `ring_overrun`. It now closes no expired hole while one of
the slot's writers reports a newer schedule.
