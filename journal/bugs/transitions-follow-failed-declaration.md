# After a halted rollout, the good version got the transitions of the failed declaration

**Found by:** an independent model tester of process supervision.

**Symptom:** if the failed version had set `follows_run_state`, every `run start` timed out. If it had changed `partition`, the good version got the other partition's transitions.

**Cause:** all code outside placement read a replica's settings from the declaration, and not from the replica's record.

**Fix:** `build_replica_specs` gives each replica the settings of its own version. Transitions, their timeouts, rollovers, absences, the modules that a condition degrades,
port names, the lock of `restart process` and a follower's default slots use the replica's version. This also covers replicas that a rollout has not reached.

**Test:** the two tests named `test_good_version_*_failed_declaration*` in `tests/cluster/processes/test_rollout_versions.py`.

**Cost:** a transition's timeout is computed over replicas instead of processes. Not measured.
