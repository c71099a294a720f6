# `release` deleted a file and exited with 2

**Found by:** an independent model tester of the archive.

**Symptom:** When its first reply was lost, `release NAME` said that the catalogue had no such file.

**Cause:** The command had no request ID, so its retry was a new command.

**Fix:** `release` and `mark-copied` have request IDs and `--request-id`; see [the refused
release](refused-command-applies-later.md). The stored plan names the files, and a controller skips those that are
already gone.

**Test:** `test_command_whose_reply_is_lost_applies_once_and_keeps_its_result` in
`tests/unit/api/test_every_command.py`.

**Cost:** None beyond that fix.
