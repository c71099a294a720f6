# A `move` that was reported as refused moved slots

**Found by:** independent model testers of the request record and of cells.

**Symptom:** With two etcd members paused, `move` got status 409 and the slot moved. A `move` across two cells exited
with 1 after one cell had moved its part.

**Cause:** The API translated every daemon error code that it did not know, `internal_error` included, into a refusal.
And each cell moved its slots without knowing whether the others would.

**Fix:** `internal_error` becomes status 500. Every cell checks its part of a move, and must have a controller for a
rebalance, before the command is recorded. From then on any error is an unknown outcome; see [the refused
release](refused-command-applies-later.md).

**Test:** `test_error_of_a_controller_that_may_have_acted_is_an_unknown_outcome` in
`tests/unit/api/test_every_command.py`, and `test_move_drain_and_rolling_restart_cover_both_cells` in
`tests/cluster/cells/test_operations.py`.

**Without the fix:** Without the cells' check before the command is recorded, the cluster test gets a failure instead of the refusal.

**Cost:** One more call to each cell for a move or rebalance; its time was not measured.
