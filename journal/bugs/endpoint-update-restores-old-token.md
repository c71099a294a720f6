# An update of the API endpoints could give a replica its previous token

**Found by:** an independent model tester of the clients and connectors, by reading.

**Symptom:** On a slow disk, a replica that was launched with a new epoch while the `api` role moved could get the old epoch's token, which the API refuses.

**Cause:** The update read the file, and replaced it after the launch had written it in another thread.

**Fix:** One lock covers both writers.

**Test:** `tests/unit/agent/test_replica_endpoints.py`.

**Cost:** Such a launch waits for the update's sync.
