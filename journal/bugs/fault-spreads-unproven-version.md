# A fault during a rollout gave the last working replica an unproven version

**Found by:** an independent model tester of process supervision.

**Symptom:** with two replicas and a new version that never became ready, the loss of the other replica's server left no replica running.

**Cause:** a rollout replaced every outdated replica that was unavailable, without a limit. A replica that has just moved, exited or been adopted always is.

**Fix:** `_select_step` takes a replica off the good version only while fewer than one step of replicas have an unproven version. A replica whose server
leaves the configuration, or that is down while its server drains, also keeps its version. A process without a good version is still replaced at once.

**Test:** `test_exit_of_a_good_replica_does_not_give_it_an_unproven_version` in `tests/cluster/processes/test_rollout_versions.py`.

**Cost:** if all replicas of a once good version crash, its correction now arrives in steps of `min_ready_s`, and not at once. Not measured.
