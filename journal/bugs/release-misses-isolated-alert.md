# `release` did not see an alert that only cut-off agents held

**Found by** the [review of the archive](../evidence-review-archive.md), by reading.

**Symptom.** An alert is acknowledged without etcd, and its holders are cut off for longer than the look-back hold. `release` then deletes a file with ticks of its dump.

**Cause.** The run controller took the lack of a report for the lack of an alert.

**Fix.** It asks the agent of every storage server. An acknowledged alert has reached those of `replica_count` racks. If that many racks have a silent agent, files of
the dumps' stream need `--force`. Unlike [a stop](stop-inside-isolated-dump.md), a release can wait.

**Test.** The last test of `tests/unit/controller/test_archive_overlaps.py`, and `test_silent_alert_holders.py`.

**Without the fix.** `test_nothing_is_released_while_an_alert_is_not_recorded`, of the earlier fix, fails if a release ignores unrecorded alerts.

**Cost.** A release queries those agents twice, for up to 1 s each time. In such an outage the refusal also applies to files that are older than the outage.
