# Adding one slot to a follower delivered the others twice

**Found by:** an independent model tester of the fixes to followers.

**Symptom:** A rollout changed the selection of two replicas from 1-23 to 0-23. Their states then counted 60 s of slots that had delivered 48 s.

**Cause:** A slot's replica was its position in the selection. The two versions therefore gave each slot to a different replica, and both replicas followed the same half until the rollout had finished. Adding or removing a slot of the cluster moved the later slots too.

**Fix:** A slot's replica is its number modulo the number of replicas. Positions remain for a selection that this would divide unevenly, such as all even slots. When such a selection changes, a replica takes no slot that a replica of another version still follows. It gets the slot, with its last position, when the rollout has replaced that one. An assignment that is stored was rejected, because a trigger must be able to start without etcd.

**Test:** `test_adding_slots_moves_no_other_slot` and `test_no_slot_has_two_replicas_in_a_rollout_that_divides_the_slots_differently` in `tests/unit/api/test_checkpoints.py`.

**Cost:** A replica can have a quarter more than an even share. At the upgrade, slots move once, without their state, unless the selection is one range that starts at a multiple of the number of replicas.
