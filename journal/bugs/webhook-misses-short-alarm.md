# The webhook missed the raising of a short alarm

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** A receiver that was slow or down while an alarm was raised and cleared got only `cleared`, which pages
nobody.

**Cause:** Delivery sent only an alarm's latest state.

**Fix:** If a cleared alarm has two or more undelivered changes, its raising is sent and recorded first. The counters
are in etcd, so a successor continues. The end of a shelving marks the suppressed raisings as handled. Parallel delivery
would not help a receiver that is down. The API servers' own outage alarms still send their latest state only.

**Test:** `tests/unit/api/test_reconcilers.py`.

**Cost:** One more request for such an alarm. Several undelivered recurrences are sent as one.
