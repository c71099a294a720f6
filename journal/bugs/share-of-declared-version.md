# `GET /replica/share` gave a replica the slots of the declared version

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** While a rollout to another `partition` was halted, a replica of the old version got the other partition's
slots. A follower uses them when it starts without its checkpoint, and after a step of the clock.

**Cause:** The route must work without etcd, so it read no `ReplicaRecord`.

**Fix:** The replica's token names the `partition` of its version. A first fix used the record that an earlier
authentication had read, which left an API server that had not seen the epoch before etcd failed with the declared version.
Only a program that an agent of 0.3.0 started still gets the declared version's share, until its first checkpoint.

**Test:** `tests/unit/api/test_follower_shares.py`.

**Cost:** One optional field in a replica's token, which API servers of 0.3.0 ignore.
