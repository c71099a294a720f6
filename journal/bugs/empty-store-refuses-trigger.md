# A wiped etcd made the API refuse the running trigger

**Found by:** an independent model tester of the clients.

**Symptom:** etcd was wiped while the run controllers were paused. Both replicas of the trigger got status 401 and exited in a loop, and a burst got no dump.

**Cause:** An absent replica record counted as a removal, and an older one refused checkpoints.

**Fix:** A removal needs evidence: `live/replica_epoch` is at least the token's epoch. A store that has never had that epoch counts as unavailable, so the replica works on as in an outage. The first controller of this release writes the key with a value that covers all earlier terms. The first fix took a stored configuration for the evidence if the key was absent, and a tester of that fix showed that this was the usual case.

**Test:** `test_replica_is_refused_only_by_a_store_that_has_had_its_epoch` in `tests/unit/api/test_checkpoints.py`.

**Cost:** One more read for a token without a record.
