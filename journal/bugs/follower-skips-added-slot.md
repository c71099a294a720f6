# A follower that was down skipped an added slot's first data

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** It got neither fragments nor a gap for the first 20 s of the slot.

**Cause:** Every slot without a stored position began one ring depth before the present.

**Fix:** Such a slot begins at the oldest position of the process's other slots, if that is earlier.

**Test:** `test_slot_that_was_added_while_the_follower_was_down_starts_at_its_checkpoint`.

**Cost:** None.
