# A refused command succeeded when its request ID was repeated

**Found by:** an independent model tester of the clients.

**Symptom:** `restart process --request-id first` was refused during a dump, and restarted the process after it.

**Cause:** `commit_command` raised a refusal without storing it.

**Fix:** It stores the refusal; see [the refused release](refused-command-applies-later.md).

**Test:** `test_refused_command_is_not_applied_by_a_later_attempt` in `tests/unit/api/test_every_command.py`.

**Cost:** None beyond that fix.
