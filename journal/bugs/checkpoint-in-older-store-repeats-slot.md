# A checkpoint in an older store made a follower count a slot's records twice

**Found by** an independent tester who recorded clients' requests under load and rolled etcd's disks back.

**Symptom.** After a rollback to before a slot's addition, the follower got that slot's last ring depth again, and added it to a `state` that had it already.

**Cause.** Until the recovery had committed, `save_checkpoint` divided the slots by the older store's configuration. It stored the new `state`,
and dropped the position of the slot, which seemed removed and fully read. After the recovery the slot seemed new.
A stored position of a slot that the follower no longer had would have been combined with the new `state` likewise.

**Fix.** A checkpoint needs a verified store (`StoreGuard`) if it changes the replica's slots, or combines the request with stored positions.
If the verification outlasts the recovery, the commit fails, because it compares the replica's record, which the recovery deletes.
Other checkpoints are consistent in any store. They are not verified, so that a follower keeps storing its position and its heartbeat without a run controller.

**Test.** `tests/unit/api/test_reads_after_rollback.py`.

**Cost.** After an API server has started or lost etcd, such a checkpoint, and so a follower's first start, waits for one answer from a run controller.
A running follower reads on meanwhile, and one with `require_checkpoint=False` starts.
