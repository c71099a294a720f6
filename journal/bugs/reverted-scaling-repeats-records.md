# Reverting `replicas` made one replica's state count records twice

**Found by:** an independent model tester of the clients.

**Symptom:** `replicas` went from 1 to 2 and back while the second replica had no server. Replica 0 got about 0.2 s of each handed-over slot again.

**Cause:** A follower reads on while its checkpoint is being stored. It dropped a slot that the reply lacked without reporting how far it had read, although `state` reflected those records.

**Fix:** The next checkpoint, which is the first with that state, also has the last positions of the dropped slots.

**Test:** `test_slot_that_leaves_the_share_and_returns_repeats_no_record` in `tests/unit/sdk/test_slot_follower.py`.

**Cost:** None.
