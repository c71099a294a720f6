# A restarted agent ended a real dump early, or kept a cancelled drill

**Found by:** an independent model tester of the fixes to commands and alerts.

**Symptom:** With etcd paused, a second alert extended a dump, and the agent was killed. Its processes got `dump_end` at the end of the
first alert, 8 s early. Another agent restarted in a drill and missed the cancellation. Its process got neither `dump_end` nor the
`dump_start` of the next real alert.

**Cause:** An agent has two sources: the latest schedule, and the alerts that it holds. A restarted one had a third with its own rule. It
kept its monitors' dump until a schedule had a window with the same start, and ignored the alerts on its disk. So a schedule without the
extension ended the dump, and one without the drill did not.

**Fix:** A restarted agent restores the two sources. The monitors' dump gives the detector time, and stands for the previous schedule
until one of at least that version arrives. The held alerts come from the disk, except a drill that outlasts the monitors' dump and so was
cancelled. The disk alone was rejected: it can be full, or the agent can die before the write. So the monitors also keep the alert that
ends last, and the agent holds it again, which lets it expire as usual. A monitor of 0.3.0 keeps neither that alert nor the version, so
there the disk and the first schedule decide. Without the alert on the disk, an older schedule then ends the dump's events early, which an
expected failure in `tests/unit/agent/test_dumps.py` shows. A cancelled drill gives the agent the same input, so no rule is right for both.

Reading showed one more way to keep a cancelled drill: the window of a provisional acceptance that another had replaced never expired.
It is now dropped with the acceptance.

**Test:** `test_restarted_agent_keeps_an_extension_that_etcd_lacks` and
`test_restarted_agent_that_missed_the_cancellation_of_a_drill_hides_no_later_dump` in `tests/cluster/processes/test_dump_events.py`, and
the tests of restarts in `tests/unit/agent/test_dumps.py`.

**Without the fix:** `test_dumps.py` fails if held alerts are not restored, if a cancelled drill is, if the schedule's version is ignored, and if a
replaced acceptance is kept. It passed without the monitors' alert, so it now has a restart without an alert file, which fails then.

**Cost:** Two optional fields in the messages between an agent and its monitors.
