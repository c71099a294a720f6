# After a failover, a drained archiver's server that is off raises `rack_down` (open)

**Found by:** a model tester, in both trials of [another bug](failover-hides-unreachable-archive-copy.md), on `small` with two archivers.

**Steps:**

1. Send an alert, and wait until its dump is archived twice and trimmed underground.
2. Drain one archiver's server, and switch it off. There is no alarm.
3. Kill the active run controller.

**Symptom:** `rack_down` appears for that server's rack and stays, although a drain should raise no alarm.

**Cause, from reading:** `health/run/servers.py` exempts a draining server only while it has no drain blockers. Inventories are not stored, so the new controller has the blocker "its archiver has not reported which files it holds".

**Fix, not tried:** Store that a drain has finished, and exempt such a server until it is undrained. The blocker should stay for the drain's status, because the new controller cannot tell which files the server holds.

**Test:** `tests/simulation/test_archive_failover_health.py`, an expected failure.
