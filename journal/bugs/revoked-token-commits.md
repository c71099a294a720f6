# A revoked token committed commands

**Found by:** an independent model tester of process supervision.

**Symptom:** A token was revoked while an API server was down. As that server returned, the token stopped a run through
it, in 17 of 17 trials.

**Cause:** The server authenticates from its cached token table, so that alerts need no etcd. It could commit before its
mirror had caught up, and no transaction compared the table.

**Fix:** `commit_command` reads the token table from etcd, and its transaction compares that revision. It identifies the
token by its digest, because a name can be used again. The same check covers a wiped server's `admin`, a replaced
replica's epoch, `abandon`, `store restore`, and the reads of the configuration file, the token list and a backup.
Other reads [wait for the table](revoked-token-reads.md).

**Test:** `tests/unit/api/test_every_command.py` revokes the token, unseen by the mirror, just before each command
commits.

**Cost:** One more etcd read for each command; its time was not measured.
