# A late restore listed a destroyed dump as complete

**Found by** an independent model tester of the operator's tools.

**Symptom.** A new installation archived some new data, and then restored a backup with a run and a dump whose data had been destroyed. Neither had a loss.

**Cause.** The restore took trimmed ticks for accounted ones. But the new files listed those ticks as `not_requested`, and nothing compared a file's
`not_requested` records with the runs and dumps.

**Fix.** The archive's recovery records every `not_requested` tick that a settled record requests as `ring_overrun` or `alert_late`, by the rule that
a cell uses. A restore that adds records with trimmed ticks has those examined again. Release logs list a file's `not_requested` ranges too.

**Test.** `test_destroyed_run_and_dump_are_lost_if_restored_after_later_data_was_archived` in `tests/cluster/store/test_history_after_recovery.py`.

**Cost.** After such a restore, the trimmed ticks from its oldest record on are `pending` until every archiver has answered. Each examination reads all
runs and dumps. A release record has a few more ranges.
