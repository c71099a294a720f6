# A follower whose slots had all been removed repeated their last records

**Found by:** an independent model tester of the late fixes.

**Symptom:** The follower read the remaining saved data, exited with `NotFoundError`, and got the same records after each
restart. Its stored `state` never included them.

**Cause:** `POST /replica/checkpoint` decided from the reported position whether a removed slot was unread. At the end of
the log no selected slot was left, so it refused the checkpoint that recorded that end.

**Fix:** The stored position decides. The checkpoint that reaches the end is stored, and only the next one drops the slot,
or is refused if no selected slot exists.

**Test:** `test_checkpoint_at_the_end_of_the_last_removed_slot_is_stored` in `tests/unit/api/test_follower_shares.py`.

**Cost:** A removed slot stays in the share for one more checkpoint.
