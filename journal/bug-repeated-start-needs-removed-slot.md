# The repeat of a successful `run start` had an unknown outcome

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** After one of the run's slots had left the configuration, each repeat of the start's request ID exited with 3.

**Cause:** Each attempt asks the writers to confirm all slots that the command opened, and that slot had none.

**Fix:** Only slots that are still in the configuration and in an unsettled run need a confirmation. Storing the confirmation was rejected,
because a start would then fail with a control plane that it is meant to outlive. So while its run is unsettled and a slot has no writer,
a repeat still has an unknown outcome.

**Test:** `test_repeated_start_needs_no_writer_once_its_run_is_settled` in `tests/unit/api/test_run_commands.py`.

**Cost:** None.
