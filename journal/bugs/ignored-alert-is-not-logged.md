# An ignored alert left no event if etcd was down

**Found by:** an independent model tester of the clients.

**Symptom:** The alert of a muted source was reported as logged, and no event appeared.

**Cause:** The API server tried the commit once.

**Fix:** `IgnoredAlertLog` queues the event until etcd takes it, with the time of receipt in its text. It commits under the
request ID, so several servers store one event. Tests and retractions take the same path, and refusals were already retried. The
queue was first only in memory, so a restart lost it. It is now written to `ignored-alerts.json` before the reply, and only while events wait.
One thread rewrites the whole file for all waiting alerts, which avoids torn records. A source waits for it for at most 0.25 s, so a hung disk blocks no alert.

**Test:** `tests/unit/api/test_outage_records.py`.

**Cost:** Memory and a file for at most 10,000 events.
