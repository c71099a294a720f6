# A muted source started a dump

**Found by:** an independent model tester of the clients.

**Symptom:** A source was muted while one API server was cut off from etcd. Its next alert started a dump.

**Cause:** Only the server's mirror was checked for the mute.

**Fix:** The [controller's lookup](duplicate-alert-starts-second-dump.md) also returns the mute, read from etcd. If
that arrives within the 0.25 s before the agents are told, the alert is ignored and its recording ends. Otherwise the
alert is captured, because it may not wait.

**Test:** `test_source_that_was_muted_meanwhile_starts_no_dump` in `tests/simulation/test_alert_lookup.py`.

**Cost:** None beyond that lookup.
