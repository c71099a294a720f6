# A returning API server served reads to a revoked token

**Found by:** an independent model tester of process supervision, as the remainder of [commands by a revoked token](revoked-token-commits.md).

**Symptom:** A token was revoked while an API server was down or paused. When that server returned, it answered the token's
reads until its mirror had caught up.

**Cause:** Reads were authenticated from the cached table alone, with no evidence that it was current.

**Fix:** `RevocationCheck` reads the table from etcd linearizably. A request waits for a read that began after it arrived, and
concurrent requests share one. The table is also read every 0.5 s, so in an outage a request already knows that waiting is
useless. A server that has started or resumed has no recent attempt, and waits for one to succeed or time out. A read that
began during an outage is checked again before its response, because etcd may have returned in time to answer it.

Alerts do not wait for this. Nor do `/clock` and `/identity`, for which an alert's sender waits. They return the detector time,
and the name and role that the token itself contains.

Refusing every read that etcd has not confirmed was rejected: status and followers must work without a quorum, and a server
that is cut off cannot tell that from an outage.

**Test:** `tests/unit/api/test_revoked_reads.py` and `tests/cluster/api/test_revoked_token.py`.

**Cost:** At most one more etcd read per request, and two per second on an idle server. By the timeouts, a request takes up to 0.3 s
longer while etcd is slow or in the first 2 s of an outage, and up to 2.1 s on a server that starts during an outage. The time was
not measured.
