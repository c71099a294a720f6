# A duplicate alert hid the next dump's start from processes

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** During a 0.6 s pause of the etcd leader, a duplicate alert sent processes a `dump_start`, and a real alert 10 s later sent
none.

**Cause:** After 0.25 s without etcd, the agents get a provisional window. They kept it until its planned end, also after it had been
withdrawn.

**Fix:** The [fix for cancelled drills](cancelled-drill-hides-dump.md) ends that window, so the real dump is announced. Each API
server also remembers up to 10,000 recorded alerts, which it reads at its start and learns from its mirror and its own requests. If etcd is
silent, a remembered ID is answered as a duplicate, and no agent gets a new window. Only a match counts, so no new alert can be lost by it.

A server that has never seen the record, and reaches neither etcd nor a controller within 0.25 s, still captures. To it, that request is
the same as the first alert of a supernova, which may not wait. The same holds for a mute that it has missed. The result is a true
record: a dump of its own, in which a duplicate is listed as `ID@TICK`, while the first dump stays unchanged.

**Test:** `test_cancelled_drill_that_was_extended_ends_and_hides_no_later_dump`, and in `tests/simulation/test_alert_lookup.py`,
`test_duplicate_reaches_no_agent_while_the_control_plane_is_silent` and
`test_server_that_cannot_know_of_a_duplicate_or_mute_gets_a_dump_of_its_own`.

**Cost:** One range read when an API server starts, and the memory of those records. Neither was measured.
