# After a failover, health omits an unreachable archive copy that has no alarm (open)

**Found by:** a model tester of the [confirmed copies](silent-archiver-hides-missing-copies.md), on `small` with two archivers.

**Steps:**

1. Send an alert, and wait until its dump is archived twice and trimmed underground.
2. Delete the directories `files` and `manifests` of one archiver. Or drain its server, and switch it off.
3. Kill the active run controller 3 to 4 s after health has become `at_risk`.

**Symptom:** Health is `healthy` from about 0.2 to 1.8 s after the kill, although each file has only one reachable copy. Both faults showed it in 2 of 2 trials. It did not show in one trial with the kill
14 s after the deletion, or in one without the drain. Nothing was lost.

**Cause:** Until its first pass over the archive, a new controller only repeats the stored alarms (`list_conditions` in `archive_control/run/health.py`). `archive_copy_unreachable` has no alarm
in its first 10 s, or if a drain explains it (`model/consequences.py`).

**Fix, not tried:** Store the archive's `at_risk` conditions when they change, apart from the alarms, and let a new controller repeat those. Reporting `at_risk` until the first pass would be simpler, but every failover would then show a risk.

**Test:** `tests/simulation/test_archive_failover_health.py`, an expected failure for each fault.
