# A handover from many large checkpoints exceeded etcd's transaction size

**Found by:** an independent model reviewer, from reading the code.

**Symptom:** after a change of `replicas`, a follower that took slots from over 41 checkpoints with the largest `state` could not start.

**Cause:** the handover rewrote every checkpoint that lost a slot, each with its state, in one transaction.

**Fix:** it rewrites them only up to half the limit. The others keep their slots until a later handover, which is safe: an older position only repeats data.

**Test:** `test_handover_from_many_large_checkpoints_fits_in_a_transaction` in `tests/unit/api/test_checkpoints.py`.

**Cost:** none below 4 MiB of checkpoints.
