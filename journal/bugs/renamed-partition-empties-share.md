# Renaming a partition left a follower's old replicas without slots

**Found by** an independent model tester of the restore and of followers, on a real cluster.

**Symptom.** One `apply` renamed a partition and updated its follower. Nobody read the second replica's slots until the rollout reached it, and 13.6 s of a run on them were
never delivered. Health was `healthy`.

**Cause.** [Each replica has its running version's partition](transitions-follow-failed-declaration.md). The new configuration had no partition of that name, so the share
was empty, and the next checkpoint dropped the positions.

**Fix.** `find_process_modules` gives a version whose partition no longer exists the modules of the declared version, as 0.3.0 did for every version.

**Test.** `tests/unit/api/test_follower_shares.py::test_replica_whose_partition_was_renamed_keeps_its_slots_and_positions`. The tester's script passes on a real cluster.

**Cost.** None. The run-state transitions of such a replica were not examined.
