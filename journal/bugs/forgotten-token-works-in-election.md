# A token that a rollback had invalidated worked in each etcd election

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After a rollback to before its creation, an expert token could not be revoked. During a 4 s pause of the etcd leader, it
created a permanent expert token.

**Cause:** After a lookup's timeout the signature alone is trusted, so that alerts need no etcd. The command then committed on the new
leader.

**Fix:** A command requires etcd to have the token as valid, and compares that record in its transaction. A server also remembers the
tokens that etcd has lost, and refuses them in an outage. One that restarts without etcd cannot tell such a token from a new one, and
accepts it for alerts and reads.

**Test:** `test_forgotten_token_is_not_valid_while_its_lookup_times_out`.

**Cost:** None.
