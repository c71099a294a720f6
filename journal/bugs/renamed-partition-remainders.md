# A partition's rename hides it from old replicas and from a lagging follower

**Found by:** an independent model tester of the last fixes.

**Symptom:** After one `apply` renamed a partition and updated a required process, the replica that the rollout had not reached got no transitions, and nothing reported it.
A follower that was 5 s behind lost its unread data of a module that moved to another partition after the rename.

**Cause:** A running version and a run's record keep the partition's old name, and nothing records a rename. [One lookup](renamed-partition-empties-share.md) falls back to the declared version's partition. `find_followed_partition` and `moved_slots` do not.

**Fix:** None was tried: the bugs were found too late to test a change to transitions. The first needs the same fallback. The second needs the partition's earlier names.

**Test:** Two expected failures in `tests/unit/api/test_moved_slots.py`.

**Cost:** None.

**Since fixed:** [the spec records when a slot leaves](../departed-slots.md).
