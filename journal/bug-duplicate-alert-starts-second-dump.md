# A repeated alert ID started a second dump

**Found by:** an independent model tester of the clients.

**Symptom:** With one API server cut off from etcd, an old alert ID was answered `duplicate`, and an incomplete second
dump began.

**Cause:** A client posts to every server. The one without etcd acknowledged a new window, although the controller could
have told it of the ID.

**Fix:** If etcd has not answered after 50 ms, the server asks the controller to read the ID. The alert does not wait
for that answer. A server that reaches neither etcd nor the controller still captures the window unless it
[remembers the ID](bug-duplicate-alert-announces-dump.md), because it cannot tell it from a supernova.

**Test:** `test_repeated_alert_id_starts_no_second_dump` in `tests/simulation/test_alert_lookup.py`.

**Cost:** A new daemon message, `LookUpAlert`, which an older controller refuses harmlessly.
