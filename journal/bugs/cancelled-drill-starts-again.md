# A process was told a second time of a drill that had been cancelled

**Found by:** `test_restarted_agent_that_missed_the_cancellation_of_a_drill_hides_no_later_dump`, once on a loaded machine.

**Symptom:** After an agent's restart, its process got `dump_end` for a cancelled drill, and then `dump_start` and `dump_end` for the same ticks again.

**Cause:** The agent forgot the drill when the controller reported it as expired. A delivery of that alert which arrived afterwards was a new alert to it, until the next report.
The log has no line for a delivery, so this is inferred from the events, and from the pause of the agent just as the alert was acknowledged.

**Fix:** The agent remembers an expired drill until its window would have ended, and tells no process of it again. A real alert is never ignored.

**Test:** `test_a_delayed_delivery_does_not_start_a_cancelled_drill_again` in `tests/unit/agent/test_dumps.py`, which fails without the fix.

**Cost:** One alert in memory per drill, for the length of a dump.
