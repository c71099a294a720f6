# An applied command exited with 1 if it could not write its output

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** `run start` with a closed pipe or a full disk as stdout exited with 1, and the run was open.

**Cause:** Every `OSError` gave exit code 1, which means that nothing changed.

**Fix:** After a command has been sent, such an error gives exit code 3.

**Test:** `test_applied_command_that_cannot_write_its_output_does_not_report_a_refusal`.

**Cost:** None.
