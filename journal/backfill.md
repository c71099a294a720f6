# Saving a look-back that the log has passed

**Status:** superseded by [save-first](save-first.md). A late look-back is now one more extent.

The promise check sent a drill and then an alert with a trigger 3 s earlier. Each slot lost 3.1 s as `alert_late`
although the rings held it: the raw log had a `not_requested` record there, followed by the drill's data, and a log
only grows. The same happened after a dump, at the start or resumption of a raw run, between two windows, and at every
run start of a front-end with one stream.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Start every raw window at the ring's oldest tick | A few lines. But it doubles each ordinary look-back, and puts the requested ticks behind 5 s of others. |
| Write the `not_requested` record only when its ticks have left the ring | The data behind it could not count as saved for 5 s, or segments would need holes, which changes fencing, recovery and trimming. |
| Insert a segment inside the `not_requested` range | It costs nothing until it is used. But S2 makes it wait for etcd, it splits sealed segments, it needs its own takeover and spool logic, and a store rebuild must tell it from a stale tail. |
| A further log per slot, created on demand | No cost until it is used, but it waits for etcd too. |
| A further log per slot, always open | **Chosen.** Takeover, spool, repair and rebuild apply unchanged, and it needs no transaction. Each takeover fences and lists three segments instead of two. |

## Decisions within the chosen design

- **The first request fills all earlier skipped ticks that the ring holds,** because the backfill log cannot be written
  backwards either. The requested ticks wait behind at most one ring of others, which are read at eight times real time.
- **A skipped range is `pending` until the backfill log has passed it.** When the range has left the ring, the owner
  writes one `not_requested` record to the backfill log. Finality is then a fenced, saved fact; a clock in the controller
  could not exclude an owner that still holds the data in memory. The price: a follower of the raw stream, and
  trimming, wait 5 s at the start of a dump. Showing the record at once would have shown a gap that later becomes data.
- **One reader overlays the logs, and the archive stores the result.** Archiving the backfill log by itself would have
  left the merging to every off-site user.
- **A backfilled fragment is shown with the epoch of the record that it replaces.** Otherwise a takeover between the
  two alerts makes epochs decrease along the log, which every check of P2 treats as a stale write.
- **A spooling owner backfills without knowing the skipped ranges.** The unrecovered segment is kept at its full length
  (S6), so a `not_requested` record in it replaces the spool's data. Such an owner stores up to one ring twice per dump.

## Cost

CPU time of all daemons in the seeded simulation with 24 slots, in three alternating pairs of runs. No `lab` benchmark was
run, so the effect on peak unsaved age is not measured.

| | Before | After |
|---|---|---|
| A run, ms per second | 78, 62, 89 | 78, 56, 89 |
| The first 0.5 s of an ordinary dump, ms | 65, 82, 98 | 107, 70, 108 |
| A takeover, ms per slot | 1.69, 2.08, 2.41 | 2.20, 2.58, 3.11 |
| A slot's record in etcd, bytes | 507 | 660 |

A takeover costs 24 to 30% more. The second row is too noisy to show a difference; an ordinary look-back reads and writes
the same chunks as before.

## What the first version missed

- 2 of 150 seeds failed the new check that `alert_late` covers only ticks that had left the ring at acceptance. The
  alert was in time, but delayed packets kept it from the owner until the range was final. The controller now lists such
  ticks as `ring_overrun`, as an owner does for a first alert.
- Archiving stopped at a pending range, so a short dump no longer went to the surface before an older run, and two
  cluster tests failed. The planner now goes around the range.
- Owners remembered four `not_requested` records, and a new owner cannot find trimmed ones. A late alert that overlapped
  a forgotten record gave a dump that was `complete` with a gap in its export. That bug was older than the backfill log.
  Owners now keep every record that an alert can reach, and the controller copies a record to etcd before trimming it.
- Asking who finalizes a pending range of a removed slot exposed another old bug. Such a slot has no owner to report its
  saved tick, so under the next controller its open segments were unreadable and never archived. The controller now
  stores the last report in the slot's record. That fails if no controller with a quorum gets one after the removal.

## Reading a pending backfill

`test_pending_reads.py` stalls the backfill, at its start or after 0.5 s of data, and runs the API's handlers and the client's
export on the simulated daemons. `verify` and `export` count exactly the unsaved range as pending and nothing as lost. The file
has a `pending` gap row there, and its name ends in `_pending`. After the backfill both are complete. No change was needed.
