# Open: reads of `/slots` hung after the loss of a rack or row

**Found by:** model testers on `lab` and on `two-cells` (`real-cells.md`).

**Symptom:** A client got no answer for 12 and 22 s on `lab`. On `two-cells` with 4 cores, a row's loss in a dump delayed a single
polling client by 6.3 s, and showed a whole cell as `unknown`. With 40 clients, all 40 got an error once.

**Cause:** Leases used the work queue's whole budget for priorities for many seconds. A query then ran only in the 1 ms for the
oldest items, behind all earlier work, and exceeded its timeout of 2 s.

**Attempt, undone:** Queries had 2 ms of their own in each iteration. In one trial, the single client's slowest read then took 0.57 s. `lab`
was not run again. Sharing one fetch among an API server's clients was tried as well and left out, because it doubles the wait for
a cell without a controller.
Without it, the slowest read of 40 clients took 3.1 s instead of 7.0 s, and none failed. In that trial the row also had a cell's active
controller, and some replies in the first 6 s still showed one cell as `unknown`.

**Test:** `tests/unit/controller/test_work_queue.py::test_query_waits_neither_for_lasting_lease_work_nor_for_older_repairs`.
`tests/lab/test_two_cells.py` runs the two tests on 752 slots again that had been moved to 24 after they failed. The one failure
in which `storage_unreadable` never appeared did not recur, and remains unexplained.

**Why it was undone:** It took time from slots without a writer, and lost data. With the queries' budget after that of the priorities,
`test_grant_overtakes_a_large_query` and a test in `test_leases.py` failed. With it first, `test_busy_controller_places_slots_without_an_owner_first`
lost data with 11 of 14 values of `SEED_OFFSET`, against none without the budget. The unit test and the row's loss are now expected
failures. A budget that is spent only while no slot is endangered has not been tried.
