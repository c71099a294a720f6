# A reused request ID reported a restart that did not happen

**Found by:** an independent model tester of process supervision.

**Symptom:** A restart of `worker-1` with the ID of an earlier restart of `worker-0` exited with 0 and did nothing.

**Cause:** The fingerprint covered the body, and the process is named in the path.

**Fix:** The fingerprint includes the path parameters. No other command has one.

**Test:** `test_command_whose_reply_is_lost_applies_once_and_keeps_its_result` in
`tests/unit/api/test_every_command.py`.

**Cost:** The ID of a `restart process` from before the upgrade counts as used for a different command.
