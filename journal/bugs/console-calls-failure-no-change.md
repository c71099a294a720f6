# The console said "Nothing changed" for a command that had changed something

**Found by:** an independent model tester of the clients.

**Symptom:** A start whose configure failed took the partition from `configured` to `initial`. The dialog said "Nothing changed".

**Cause:** The console gave status 502 the phase of a refusal.

**Fix:** It has its own phase and label.

**Test:** `test_command_that_failed_after_a_change_is_not_shown_as_refused` in `tests/console/test_commands.py`.

**Cost:** None.
