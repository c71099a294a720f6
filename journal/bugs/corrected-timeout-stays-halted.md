# A halted rollout ignored a corrected timeout

**Found by:** an independent model tester of the clients.

**Symptom:** A rollout halted with `not ready within ready_timeout_s=2`. After an `apply` with 300, no replica was tried and the alarm stayed.

**Cause:** Only another version cleared a failure, and `ready_timeout_s` and `placement` are no part of a version.

**Fix:** A failure records a digest of those two settings, and ends when they change.

**Test:** `test_a_failed_version_is_tried_again_with_another_timeout_or_placement` in `tests/unit/controller/test_rollouts.py`.

**Cost:** A change of either setting also retries a version that crashed, on one step of replicas.
