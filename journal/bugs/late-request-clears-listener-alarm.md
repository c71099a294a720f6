# A late request could clear a listener's newer alarm for good

**Found by:** an independent model reviewer, from reading the code.

**Symptom:** a silent alert feed would have no alarm.

**Cause:** a request that has timed out at a stalled API server can be applied after a later one, and the listener sent each state only once.

**Fix:** the listener repeats its current alarm every 10 s, which writes nothing if it is stored already. The alarm can be wrong for that long. The API still applies
requests in their order of arrival, so another program that calls `set_replica_alarm` must repeat it too.

**Test:** `tests/unit/listener/test_alarm_reports.py`. It was not tried on a real cluster.

**Cost:** one request per listener every 10 s.
