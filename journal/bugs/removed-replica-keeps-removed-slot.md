# Nobody read a removed slot of a removed replica

**Found by:** an independent model tester of the late fixes.

**Symptom:** One `apply` removed a slot and lowered `replicas`. The slot's replica was behind, and its remaining saved data
reached no follower, without a gap. When the slot was added again, other slots that were added with it repeated their data.

**Cause:** A checkpoint request looked for removed slots only in the caller's own checkpoint, and a removed replica sends
no request. Its old position stayed in etcd, and became the start of every added slot.

**Fix:** Replica 0 of a follower of saved data takes the removed slots from the checkpoints of removed replicas, by the
ordinary handover, and drops them when it has read them.

**A slot that is added again** starts at the oldest position of any followed slot. If it had been read and dropped, and the
follower was still behind on another slot, its records since that position repeated. A checkpoint now keeps the last
position of each slot that it drops, in `dropped_ticks`, and an added slot starts no earlier than any replica's entry. That
also covers a slot that leaves a process's selection and returns. Slots that 0.3.0 dropped have no entry.

**Test:** `test_removed_slot_of_a_removed_replica_is_read_once_by_the_first_replica` in
`tests/unit/api/test_follower_shares.py`. The two tests that follow it cover a slot that is added again. On a real cluster, a follower
that stood still on another slot got 6.0 s of data from two runs of 2 s before that fix, and no tick twice after it.

**Cost:** One more etcd read for each checkpoint of replica 0, unless it follows the rings, or names its slots and all of
them exist. One optional field in a checkpoint, with one tick for each dropped slot.
