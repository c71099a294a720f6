# A `rebalance` that had moved its slots exited with 4, or listed no moves

**Found by:** an independent model tester of the fixes to commands and alerts, once, by killing the API server during the command.

**Symptom:** The command exited with 4 although it had moved both slots, and no other command had run.

**Cause:** The moves were only in the controller's reply, which was lost with the API server. The repeat planned again. It failed if that
plan moved any slot, and otherwise returned an empty list.

**Fix:** A cell's controller keeps the results of its last 100 rebalances, and answers a repeat with the first result. They are in memory
only, so a replaced controller still moved nothing, and either exited with 4 or listed no moves. So the plan is now stored too, in the commit that
records that the cell has begun. The next controller reports the planned moves that have happened, and makes the others if they still fit. The command
still exits with 4 if, after a change of controller, a planned slot has moved elsewhere or its target has no room.

**Test:** `test_retry_of_an_applied_rebalance_returns_its_moves_and_does_not_undo_a_later_move` and
`test_next_controller_finishes_a_rebalance_and_returns_all_its_moves` in `tests/simulation/test_move_results.py`.

**Cost:** The stored field `planned_moves`, with about 40 bytes for each move.
