# The remedy of a halted rollout undid an unrelated change

**Found by:** an independent model tester of the clients.

**Symptom:** A rollout halted at generation 2, and generation 3 added the trigger. The remedy that `status` printed removed the trigger, and left the rollout halted.

**Cause:** The remedy always named the present generation.

**Fix:** The failure records the generation that declared its version. `config rollback` is offered only while that is the latest.

**Test:** `test_the_remedy_of_a_halted_rollout_undoes_no_later_generation` in `tests/cluster/processes/test_rollouts.py`.

**Cost:** If the controller changes between the `apply` and the failure, that generation is not known, and the remedy offers no rollback.
