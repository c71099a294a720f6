# A `rebalance` that had moved its slots exited with 4, or listed no moves

**Found by:** an independent model tester of the fixes to commands and alerts, once, by killing the API server during the command.

**Symptom:** The command exited with 4 although it had moved both slots, and no other command had run.

**Cause:** The moves were only in the controller's reply, which was lost with the API server. The repeat planned again. It failed if that
plan moved any slot, and otherwise returned an empty list.

**Fix:** A cell's controller keeps the results of its last 100 rebalances, and answers a repeat with the first result. They are in memory
only. If the controller is replaced too before an API server has stored the result, the repeat still moves nothing, and either exits with 4
or lists no moves. A result in etcd would only shorten that interval, because the moves are separate transactions.

**Test:** `test_retry_of_an_applied_rebalance_returns_its_moves_and_does_not_undo_a_later_move` in `tests/simulation/test_move_results.py`.

**Cost:** None.
