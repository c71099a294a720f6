# A `run next` whose following run was withdrawn exited with 3 on every repeat

**Found by:** an independent model tester of the fixes to commands and alerts.

**Symptom:** The configure of the queued run failed, and the operator cleared the queue. Each repeat said that no run had followed yet, and
asked for another repeat.

**Cause:** The command stored a failure only once another run had started. It did not check whether its start was still pending.

**Fix:** With no pending start and no later run, the command has failed (exit code 4), whichever command withdrew the run. That verdict
reads the control record from etcd, because a mirror from before the command shows no pending start either.

A repeat also took a later run with the same operator and settings for its own. A run now records its number in the queue, which is never
reused, and the command compares that. The settings decide only for a run or command that 0.3.0 stored.

**Test:** `test_next_whose_following_run_was_withdrawn_has_failed` and `test_repeated_next_does_not_return_the_run_of_another_command` in
`tests/unit/api/test_repeated_transitions.py`.

**Cost:** One more etcd read for a `run next` that needs a configure, and an optional field in a run's record.
