# Ticks that a frozen API server delayed were `alert_late`

**Found by** a model's reading of the design, and reproduced by an independent model tester.

**Symptom.** An alert waited 9 s in a paused API server. The 98 lost slot-seconds were all `alert_late`, which blames the sender and raises only a warning.

**Cause.** Timeliness counted from the acceptance, which is later than the sending if the request waits or its acceptance is renewed.

**Fix.** An alert and its windows record that delay, from the request's `issued_tick`, and timeliness counts from the sending. Of a request without `issued_tick`, only the delay after its arrival is known.

**Test.** `tests/unit/api/test_delayed_alerts.py`.

**Cost.** Stored alerts and windows gain `delay_ticks`, which is 0 in older values. A delay in the network also counts as the system's.
