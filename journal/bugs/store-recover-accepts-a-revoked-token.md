# `store recover` accepted a token whose revocation its API server had missed

**Found by** a model that read the manual's limits, and reproduced with two real API servers.

**Cause.** Every other command confirms its token in etcd. This one is meant for the time without etcd, and then used only its own server's table.

**Fix.** Without etcd, the server sends the caller's token to `GET /identity` of every other API server, and refuses it if any of them does. A server that does not
answer within 2 s is skipped, because the command exists for the case that servers are gone.

An endpoint that exchanges revocations would also cover alerts and reads. It needs credentials of its own between API servers, and is not built.
So a server that has missed a revocation and cannot reach etcd still accepts that token for alerts and most reads.

**Test.** `tests/unit/api/test_store_recover_token.py`.
