# `run next` succeeded before the writers knew of its run

**Found by:** an independent model tester of the request record.

**Symptom:** A `run next` that needed a configure exited with 0, the control plane failed, and the new run lost data.

**Cause:** The writers confirmed only the windows that the command's own transaction opened. Here the controller opens
the run later.

**Fix:** The command delivers the schedule of that run to the writers, and waits for their confirmation like `run
start`.

**Test:** `test_next_with_a_configure_succeeds_only_when_the_writers_confirm_the_run` in
`tests/unit/api/test_repeated_transitions.py`.

**Cost:** One round trip to the agents; its time was not measured.
