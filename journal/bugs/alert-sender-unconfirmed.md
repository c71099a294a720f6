# A revoked token or a muted source starts a dump through a new API server

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** An API server that had just started accepted such an alert and recorded its dump in etcd.

**Cause** Only the cached token table and the mirror, which was still empty, were consulted.

**Fix** The dispatcher confirms the token and the mute in etcd within the 0.25 s that etcd already had, and commits
nothing before. If etcd has not answered by then, the alert goes ahead and is recorded whatever etcd says later, because
agents hold it. The second window after a clock step belongs to an accepted alert, so it skips both checks.

**Test** `tests/unit/api/test_alert_senders.py`.

**Cost** Two more etcd reads per alert; not measured. The direct path starts no later than before.
