# An ignored alert left no event if etcd was down

**Found by:** an independent model tester of the clients.

**Symptom:** The alert of a muted source was reported as logged, and no event appeared.

**Cause:** The API server tried the commit once.

**Fix:** `IgnoredAlertLog` queues the event until etcd takes it, with the time of receipt in its text. It commits under the
request ID, so several servers store one event. Tests and retractions take the same path, and refusals were already retried. The
queue is in memory, so the event is lost if every server that received the alert ends before etcd returns.

**Test:** `test_ignored_alert_is_logged_once_when_etcd_returns` in `tests/unit/api/test_outage_records.py`.

**Cost:** Memory for at most 10,000 events.
