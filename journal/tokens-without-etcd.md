# Revocable tokens that work without etcd

## Problem

An alert is never refused, even without an etcd quorum, and it must still be authenticated. The API server that receives
it may have restarted during the outage. Tokens must also be revocable.

## Options

| Option | Fails when |
|---|---|
| Look the token up in etcd, or in a mirror in memory | The API server restarts during the outage |
| Also keep the table on the server's disk | The server was down when the token was created, or lost its disk |
| Signed tokens alone | A token must be revoked |
| The table, its copy on disk, and a signature that counts only while etcd is unavailable | A server missed a revocation and still cannot reach etcd |

The last was chosen. Its failure accepts a revoked token during an outage, where the others refuse a supernova alert.
Without etcd such a token cannot change run state or the configuration.

## Details

- Restoring an etcd backup would revive revoked tokens, so a server never forgets a revocation that it has seen.
- A retried `token create` must return the same token, but etcd should not hold it. So the token is derived from the
  request ID under the signing key, and the stored result has only the name and the role.
- Rotating the cluster key invalidates the signatures, but not the tokens: the table holds digests of whole tokens. Only the
  fallback is lost for tokens older than the rotation.
