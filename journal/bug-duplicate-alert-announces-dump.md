# A duplicate alert hid the next dump's start from processes

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** During a 0.6 s pause of the etcd leader, a duplicate alert sent processes a `dump_start`, and a real alert 10 s later sent
none.

**Cause:** After 0.25 s without etcd, the agents get a provisional window. They kept it until its planned end, also after it had been
withdrawn.

**Fix:** In part. The [fix for cancelled drills](bug-cancelled-drill-hides-dump.md) ends that window, so the real dump is announced.
The duplicate still gives one `dump_start` and one `dump_end`. The writers really capture in between, and waiting for etcd would tell a
calibration source of a real dump 1.5 s late.

**Test:** `test_cancelled_drill_that_was_extended_ends_and_hides_no_later_dump` covers the shared mechanism.

**Cost:** None.
