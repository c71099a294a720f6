# A revocation that etcd had lost never reached a new API server

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After a restore from before the revocation, a server that then got the `api` role accepted the token, and `run start`
committed.

**Cause:** Each server merged its cached revocations in memory only. Only an unrelated token command stored them.

**Fix:** Each server writes the revocations that etcd lacks, once the store is confirmed as current.

**Test:** `test_revocation_that_etcd_has_lost_reaches_a_new_server`.

**Cost:** One comparison in memory each second.
