# Overlapping alerts of an etcd outage can become two overlapping dumps

**Since fixed:** see [alert-batches.md](../alert-batches.md).

**Found by:** an independent model tester of alerts.

**Symptom:** Five overlapping alerts were sent during an outage of etcd that outlasted the first one's window. Dump 1 got the last two, and dump 2 the first three. Both were complete, and no data was lost.

**Cause:** An API server retries only the alerts whose windows are open, and can commit them before the run controller records the earlier ones. An alert that overlaps two dumps extends only one.

**Fix:** None was tried, for lack of time. Two dumps cannot be merged once their numbers are in replies. The API server would have to collect the agents' held alerts before its retry, which delays the dump number.

**Test:** `test_overlapping_alerts_form_one_dump_in_any_order` in `tests/unit/runs/test_alert_commit.py`, which is expected to fail for that order.
