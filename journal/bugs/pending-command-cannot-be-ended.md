# A command with an unknown outcome could not be abandoned, and its repeat undid later commands

**Found by:** an independent model tester of the fixes to commands and tokens.

**Symptom:** A `move`, `rebalance`, `restart process`, `release` or `mark-copied` that was recorded but had no result could not be
abandoned. Its repeat ignored a control lock that had been taken since. The repeat of an applied `move` undid a later move back, and so
did that of a `rebalance`.

**Cause:** The command's record did not say whether a controller had acted on it.

**Fix:** A controller adds its cell to the record's `begun_by` before it changes anything, with a compare on the record. `abandon` competes
for the same record. If it wins, the command is refused and has changed nothing. Otherwise it stores a failure, which stops every later
attempt. A repeat that finds its cell there fails if a slot has a new lease on its original server, or if a rebalance would move a slot.
Each attempt checks the locks again, and its outcome stays unknown while another token holds one. A release needs no lock.

An attempt that a controller has already begun can still finish after `abandon`, which then answers `is_abandoned: false`. An agent cannot
compare a key in etcd when it restarts a process.

**Test:** `tests/simulation/test_move_results.py`, and the last three tests of `tests/unit/api/test_every_command.py`.

**Cost:** One more commit per cell and two more reads for each of these commands; not measured. A `move` or `rebalance` whose controller
fails in the middle may now exit with 4 where a repeat would have finished it. The record has two new optional fields, and `RestartProcess` one.
