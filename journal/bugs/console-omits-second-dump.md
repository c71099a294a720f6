# The console did not announce a second dump

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** While one dump was listed as open, as it is throughout a controller outage, another one made no sound and
no notification.

**Cause:** All dumps had one announcement ID.

**Fix:** The ID has the dump's `start_tick`. Its number would change when etcd records it.

**Test:** `tests/console/test_alerts.py`.

**Cost:** An alert that moves the start of a dump is announced too.
