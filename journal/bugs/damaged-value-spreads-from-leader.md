# A damaged value spreads from etcd's leader to the members that rejoin (open)

**Found by:** a model tester of the [value checksums](../value-checksums.md), in 2 of 2 trials on `small`. Without the damage, a backup worked after the same restarts.

**Steps:**

1. Add 6,500 logbook notes, so that a new member gets a snapshot and not the log. Add one more with a unique text, and wait until etcd has flushed its database.
2. Invert one bit of each occurrence of that text in the leader's database file. `store backup` still works, because it reads the value from another member.
3. Before the leader's scrub reaches the key, kill each follower in turn, and wait for three voters after each kill.

**Symptom:** No member's database has the intact value. `logbook` fails with "etcd is unavailable", `store backup` gave no result within 15 and 25 s, and health is `healthy`.

**Cause:** `_join_as_learner` in `etcd_supervisor/daemon.py` discards an intact disk, and takes the leader's snapshot unchecked. The scrub checks 1,000 keys every 10 s, so a pass over this store's
19,567 keys takes 200 s. If no member is intact, it only logs. The client then fails every read whose range includes the key.

**Fix, not tried:** Before it discards its disk, a member checks all of the leader's values, and moves the leadership to an intact voter if one is damaged. That adds a read of the whole store to each rejoin.
A value that is damaged on every member also needs a health condition, and a backup and a logbook that name the key and return the others.

**Test:** `tests/unit/etcd_supervisor/test_rejoin_from_damaged_leader.py`, an expected failure with the real supervisor and fake members. The failing reads have no test, because what they should return is not decided.
