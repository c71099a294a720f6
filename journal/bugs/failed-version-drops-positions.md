# A failed version that followed fewer slots made the good one skip data

**Found by:** an independent model tester of the clients and connectors, by reading.

**Symptom:** After the rollout had returned to the good version, the slots that the failed one had not followed began at its position, and their data in between was never delivered.

**Cause:** The failed version's first checkpoint dropped those positions, and the slots came back as added ones.

**Fix:** A version on trial keeps them aside. They lapse when a new version has become good.

**Test:** `test_slots_that_a_failed_version_did_not_follow_keep_their_position` in `tests/unit/api/test_checkpoints.py`.

**Cost:** The stored field `Checkpoint.suspended`, and one more read in a handover.
