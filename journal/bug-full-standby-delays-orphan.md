# A full standby leaves a slot unsaved for 3 s

This bug is open.

**Found by:** a model's review of tests that had become weaker. Commit 99e6eda doubled `slot_capacity` in one case of
`test_standby_avoids_a_node_that_it_cannot_reach`.

**Symptom:** With the original capacity, the peak unsaved age is 3.05 s, against the test's limit of 0.6 s. Nothing is lost.

**Cause:** By that commit's account, the cut link also hides a working owner from the standby, which uses its last room for that slot.
It cannot tell that slot from the one whose owner then loses power, and so takes turns.

**Fix:** None was attempted.

**Test:** The original case is back as `preferred_without_room` in `tests/simulation/test_sharing.py`, and is expected to fail.
