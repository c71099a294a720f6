# A follower skipped the saved data of a module that moved to another partition

**Found by:** an independent model tester of the operator's tools.

**Symptom:** A follower with a `partition` was 7 s behind when `apply` moved a module to another partition. After a restart, it never
got the end of its own partition's run on those slots. There was no gap, and `lag_s` was 0.

**Cause:** A checkpoint kept an unread slot only if the whole configuration lacked it.

**Fix:** It also keeps a slot that had a run in the follower's partition, until the follower has read what is saved or has reached the
slot's first later run in another partition.

**Open:** The slot is dropped at once by a live follower, if its replica is removed meanwhile, or if it had dumps but no run in the partition.

**Test:** `tests/unit/api/test_moved_slots.py`.

**Cost:** While a follower has such a slot, each checkpoint lists the runs and asks the controller. Until the checkpoint that drops the slot,
the follower can also get the new partition's records of it. That lasts longer if an earlier range is unreadable.

**Since fixed:** [the spec records when a slot leaves](../departed-slots.md).
