# A version that never finished `configure` became the good version

**Found by:** an independent model tester of process supervision.

**Symptom:** with `transition_timeout_s` above `min_ready_s`, a version whose `configure` hung restarted for ever, and the rollout never halted.

**Cause:** the verdict on a version ignored the replica's run state. Only the rollout's next step waited for it.

**Fix:** `min_ready_s` counts from the end of the replay, and no verdict is given during a transition. Later transitions do not restart the wait, because frequent rollovers
would then stall a rollout.

**Test:** `test_version_that_never_finishes_configure_does_not_become_good` in `tests/cluster/processes/test_rollout_versions.py`.

**Cost:** each step of a rollout is longer by the replay. Not measured.
