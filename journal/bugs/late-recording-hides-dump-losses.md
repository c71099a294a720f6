# A dump that etcd recorded over 75 s late lacked its losses

**Found by:** an independent model tester of the core.

**Symptom:** Two alerts were acknowledged without etcd, and a link dropped 13 times in their dumps. etcd returned 78 s later. One dump was `complete`, and
the other listed 8 of its 12 gaps. `verify` reported lost data that `get gaps` did not have.

**Cause:** The cell committed its logs before the run controller had recorded the alerts. It assumed that no window can start more than a look-back and
a trigger's greatest age ago, so it closed the holes as `not_requested`. It remembers only eight such ranges for a later request.

**Fix:** Writers report the first tick of the alerts that they hold, and agents hold an alert until etcd has recorded it. The cell counts every later tick as
requestable. So a reported loss stays `pending`, and keeps its reason. A commit also no longer forgets ranges that it has just skipped, which covers
writers that restart as etcd returns; those losses are `ring_overrun`.

**Limit:** If neither writer of a slot holds the alert, and further commits skip eight more ranges before it is recorded, the loss is still not listed. `test_alert_that_no_writer_holds_lists_its_loss_after_many_later_commits`
in `tests/unit/log/test_commit.py` shows that, and is expected to fail. Any fixed number of ranges has this limit, and the slot's record must stay small.

**Test:** `tests/simulation/test_late_recording.py`, and `test_decision_forgets_none_of_the_ranges_that_it_skips` in `tests/unit/log/test_commit.py`.

**Cost:** One field in each progress report. After an outage, a slot's record can have more than eight skipped ranges until its next gap.

**Update.** The limit is gone: [forgotten ranges are now derived](../one-record-per-tick.md#a-late-dump-that-looked-complete).
