# After an extended drill was cancelled, processes missed its end and the next dump's start

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** Two drill alerts, a `cancel-drill` and a real alert gave a process only the drill's `dump_start`.

**Cause:** An agent keeps the window of each alert that it gets directly. The schedule merges a second alert into the first window, so
the cancellation never shortened the second.

**Fix:** The agent drops an alert's window when the run controller reports the alert as expired, which is also when the writers drop
it. A later tester cut a server off during the cancellation. Its agent missed the shortened window, and kept the extended one of an
earlier schedule. So it now keeps only the latest schedule's windows, apart from those of the alerts that it holds.

**Test:** `test_cancelled_drill_that_was_extended_ends_and_hides_no_later_dump`, and
`test_a_drill_whose_cancellation_was_missed_ends_with_the_next_schedule` in `tests/unit/agent/test_dumps.py`.

**Without the fix:** The test of the missed cancellation in `test_dumps.py` fails if the windows of earlier schedules are kept.

**Cost:** Such a drill's `dump_end` comes when the drill is settled, which is a little after its cancellation.
