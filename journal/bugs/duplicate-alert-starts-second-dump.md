# A repeated alert ID started a second dump

**Found by:** an independent model tester of the clients.

**Symptom:** With one API server cut off from etcd, an old alert ID was answered `duplicate`, and an incomplete second
dump began.

**Cause:** A client posts to every server. The one without etcd acknowledged a new window, although the controller could
have told it of the ID.

**Fix:** If etcd has not answered after 50 ms, the server asks the controller to read the ID. The alert does not wait
for that answer. A server that reaches neither etcd nor the controller still captures the window unless it
[remembers the ID](duplicate-alert-announces-dump.md), because it cannot tell it from a supernova.

**Test:** `test_repeated_alert_id_starts_no_second_dump` in `tests/simulation/test_alert_lookup.py`.

**Cost:** A new daemon message, `LookUpAlert`, which an older controller refuses harmlessly.

**Why the rest stays open:** A server that was cut off before an ID was recorded, or [a source was muted](muted-source-starts-dump.md), has received exactly the
messages that it would have without that change. So whatever it does with this alert, it also does with a supernova's. Waiting for the control plane would lose
the look-back within 5 s. Dropping the dump when etcd returns would discard data whose capture was acknowledged, and declared processes have been told of it by then.
Agents could remember IDs and mutes too, but they can miss them in the same partition, and an agent that missed an unmute would suppress a supernova. That was not built.
The cost is one complete, superfluous dump. The expected failure is `test_server_without_a_control_plane_ignores_a_duplicate_or_muted_alert`.
