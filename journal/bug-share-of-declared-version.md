# `GET /replica/share` gave a replica the slots of the declared version

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** While a rollout to another `partition` was halted, a replica of the old version got the other partition's
slots. A follower uses them when it starts without its checkpoint, and after a step of the clock.

**Cause:** The route must work without etcd, so it read no `ReplicaRecord`.

**Fix:** It uses the record that the authentication of this or an earlier request has read. An API server that has not
seen the replica's epoch since before etcd failed still has only the declared version, until the first checkpoint
corrects the share.

**Test:** `tests/unit/api/test_follower_shares.py`.

**Cost:** An API server keeps one record for each replica that has called it.
