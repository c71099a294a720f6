# A token that etcd has lost works again after an API server restart

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** After a rollback of etcd and a restart of the API server, the token's alert started a dump during an etcd outage.

**Cause** The set of lost tokens was only in memory, so the server trusted the token's signature.

**Fix** `tokens.json` keeps the set. A token leaves it when etcd lists the token again.

**Test** `test_forgotten_token_is_not_valid_on_a_server_that_restarts_without_etcd` in `tests/unit/api/test_tokens_after_rollback.py`.

**Cost** `tokens.json` has the optional field `forgotten_digests`.
