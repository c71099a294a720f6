# Commands that had changed something exited with 1

**Found by:** a model reviewer of the documents' promises, as a contradiction between exit code 1 and a failed configure.

**Symptom:** A failed `configure`, a `run start` that configured and was then refused, and a failed or cancelled `reboot`,
`restart cluster` or `drain` exited with 1, which means that nothing changed. By reading, a delayed attempt of a refused or abandoned
`run start` could still configure the partition, and a token that was revoked during a wait or a `store restore` gave 1 too.

**Cause:** No result meant "ended, with part of its effect". `run start` committed its configure under another request ID, before
anything was stored under its own.

**Fix:** The error `failed` has status 502 and exit code 4, and clients do not retry it. The first transaction of `run start`, under its
own request ID, either opens the run or begins the configure. A second one opens the run after that, `abandon` prevents it too, and its
refusal is a failure if the first changed the partition. A refusal of a request that follows a change in the same command is an unknown outcome.
An alert that is captured no longer gets status 404 if its dump cannot be read for the reply.

Exit code 3 was rejected for these results, because it tells a script to repeat the command, which would never end.

`run resume` asked a controller for health that it did not use, from the time when only a controller told the writers. It now needs none.
`include` still does, because an excluded slot may have no writer, and would then be recorded as losing data.

**Test:** `tests/unit/api/test_partial_effects.py`, and `test_resume_does_not_ask_a_controller` in `test_run_commands.py`.

**Cost:** A script that expects exit code 1 or `CommandRefusedError` from a failed configure or reboot must accept 4 or
`CommandFailedError`. A client of 0.3.0 reports the new error as an unknown outcome.
