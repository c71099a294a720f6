# `run next` succeeded before the writers knew of its run

**Found by:** an independent model tester of the request record.

**Symptom:** A `run next` that needed a configure exited with 0, the control plane failed, and the new run lost data.

**Cause:** The writers confirmed only the windows that the command's own transaction opened. Here the controller opens
the run later.

**Fix:** The command delivers the schedule of that run to the writers, and waits for their confirmation like `run
start`. With `--no-wait` it at first still returned the stopping run as a success. It now gives the configure 5 s, and then has
an unknown outcome, which a repeat resolves.

**Test:** The two tests `test_next_with_a_configure_*` in
`tests/unit/api/test_repeated_transitions.py`.

**Cost:** One round trip to the agents; its time was not measured. `--no-wait` exits with 3 if the configure is slow, or a dump defers it.
