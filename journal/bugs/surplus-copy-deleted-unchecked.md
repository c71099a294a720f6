# A surplus archive copy was deleted without a check of the one that stays

**Found by** a model reviewer of the source, by reading. A variant of the test, with a restart of the second archiver, then showed it on a cluster.

**Symptom.** One of a file's two copies decays without a new modification time. `replica_count` is lowered to 1, and the intact copy is deleted
when an archiver next reconnects.

**Cause.** A copy counts as intact until a read fails, and the scrub needs 58 days for 100 TB. A drain, and the return of a replaced archiver, delete in the same way.

**Fix.** The controller first has the archivers read the copies that stay, at their rate limit. It deletes only once each has reported a matching SHA-256 in its
current session.
A change of `replica_count` now also applies to existing files at once. A rise had added no copies until a reconnection.

**Test.** `test_lower_replica_count_keeps_an_intact_copy`, in `tests/cluster/archive/test_archiver_removal.py`.

**Cost.** `replica_count` reads of a file for each deletion, which was not measured. The poll has `verify_names`, and its reply `verified_names`.
