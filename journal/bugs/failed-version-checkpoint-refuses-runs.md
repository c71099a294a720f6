# The checkpoint of a failed version refused all runs

**Found by:** an independent model tester of process supervision.

**Symptom:** a new version of a required process called `follow_slots` and exited. The good version, which follows nothing, was then `follower_behind` for ever, also after `config rollback`.

**Cause:** every checkpoint with the process's name counted, whichever version had stored it.

**Fix:** a checkpoint names its version, and the rollout record says whether the good version follows slots. A checkpoint counts, for lag, rollouts and live time, if the
replica's own version stored it or the good version is a follower. Comparing epochs was rejected: a follower that hangs before its first checkpoint after a
move or in a rollout would go unnoticed. For the same reason, the successor of a good follower must still follow slots. No checkpoint is deleted.

**Test:** `test_checkpoint_of_a_failed_version_does_not_make_the_good_one_a_follower` in `tests/cluster/processes/test_rollout_versions.py`.

**Cost:** two stored fields with defaults: `Checkpoint.version_digest` and `RolloutRecord.follows_slots`. A checkpoint of an earlier release always counts.
