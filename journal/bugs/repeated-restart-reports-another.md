# A repeated `restart cluster` reported a later restart's outcome

**Found by:** an independent model tester of the clients.

**Symptom:** A restart was cancelled, and another finished. The first command, repeated with its request ID, exited with 0 and printed the second's ID. `reboot` did the same.

**Cause:** The command polled the latest restart, and never compared the ID.

**Fix:** If the record is another restart's, the command takes its own outcome from the event log. If that no longer shows it, the command exits with 3.
The count of finished racks of a cancelled or failed restart is then the last one that the command saw.

**Test:** `test_repeat_of_a_replaced_restart_reports_its_own_outcome` in `tests/cluster/processes/test_restart_obstacles.py`.

**Cost:** None.
