# `store recover` does not confirm its token

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** A revoked token passed authentication on an API server whose token table was stale, although etcd answered.

**Cause** The route must work without a quorum, so it never asked etcd.

**Fix** It asks etcd first, and uses the cached table only if etcd is unavailable.

**Test** `tests/unit/api/test_store_recover_token.py`.

**Cost** Without a quorum, the command first waits for a read with a timeout of 2 s.
