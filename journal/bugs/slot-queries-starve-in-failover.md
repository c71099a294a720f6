# Reads of `/slots` hung after the loss of a rack or row

**Found by:** model testers on `lab` and on `two-cells` (`real-cells.md`).

**Symptom:** A client got no answer for 12 and 22 s on `lab`. On `two-cells`, a row's loss in a dump gave all of 40 polling clients an
error, or showed a whole cell as `unknown`.

**Cause:** Leases used the work queue's whole budget for priorities for many seconds. A query then ran only in the 1 ms for the
oldest items, behind all earlier work. And the API server took a controller that had not replied within 2 s for a missing one, although an
election and a new term's wait for its first reports can take longer than that by themselves.

**Fix:** Queries have 2 ms of their own in each iteration, but only while no report is queued, most writers are heard, and no slot is
endangered or lacks an owner. The API server waits up to 8 s for a controller that has its request and answers probes.

| Attempt | Outcome |
|---|---|
| A budget without conditions | Undone once, because a simulation test lost data with 11 of 14 seed offsets. That test has no queries: the simulation charges for each read of the work clock, and the empty budget read it. But with a polling client, the loss was real: 19 and 23 slot-s. |
| No budget while slots are endangered | 4 of 10 offsets lost up to 2.1 slot-s. The reports that would have shown the danger were still queued. |
| Nor while reports are queued | Chosen. 2 of 12 offsets lost 0.1 and 2.1 slot-s, the latter also with the budget switched off. The simulation charges a whole lease's time for each slot of a query. |
| One fetch for all clients of an API server | Left out. It doubles the wait for a cell without a controller, and controllers already share replies. |

The budget does not cause that remaining loss. With it switched off, the same 2 of 12 offsets lose the same 0.1 and 2.1 slot-s, and even without a client a tick waited up to 9.9 s.
The cause was [capacity that stayed charged to exited writers](restarted-writers-wait-for-slots.md#with-a-busy-controller). Since that fix the test runs at 6 ms, like the one without a client.
While data waits, queries still share the 1 ms for the oldest items with all other work, so their cost does not grow with the number of clients.

With 40 clients on `two-cells` and 6 cores of a busy machine, all 30 reads failed before the fix. With the second attempt, none of 558 failed or
was `unknown`, and the slowest took 1.7 s. The machine was less busy by then. `lab` was not run again.

**Test:** `test_query_waits_neither_for_lasting_lease_work_nor_for_older_repairs` in `tests/unit/controller/test_work_queue.py`,
`test_controller_that_answers_probes_has_until_the_maximum_timeout` in `tests/unit/node/test_cell_client.py`, and
`test_queries_do_not_delay_slots_without_an_owner` in `tests/simulation/test_writer_restarts.py`, which fails with a budget without conditions.
`tests/cluster/cells` runs on 752 slots again.

**Cost:** Other work gets 9 of every 11 ms while queries are queued and no data waits. A read can take 8 s instead of failing after 2.
