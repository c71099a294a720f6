# Most `busy` refusals were missing from the dead time

**Found by** a model tester on the candidate for 0.4.0.

**Symptom.** With windows of 1 s and no fault, 56 triggers were refused as `busy`, and 8 were counted. The dead fraction was 0.036 instead of 0.204.

**Cause.** A front-end dropped refusals while its store was at its capacity, which is exactly when it causes them. Its reply could not say so.

**Fix.** Refusals are stored regardless of the capacity. There is at most one small entry for each batch, type and reason, and it expires with the ring.

**Remaining.** A refusal that a full file system rejects on both recorders is still counted only in the API server's metric.

**Test.** `test_refusal_is_recorded_while_the_store_is_over_its_capacity` in `tests/unit/ring/test_cutter.py`.
