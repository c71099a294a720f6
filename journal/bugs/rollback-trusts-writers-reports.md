# Just after a rollback, a run could show nothing pending without evidence

**Found by** a failure of `tests/cluster/store/test_archive_recovery.py`, and an independent model reviewer who read the code behind it.

**Symptom.** A run had been archived and trimmed, etcd was rolled back, and the archivers were off. The run had `pending_ticks=0` at first, and was `pending` only later.

**Cause.** It was inferred from the source. A writer reports a run's extents for up to 5 s after their commit, and the next term counted them as saved.
Until a fence had found the forgotten trim, nothing showed that only the archive could still have the data.
Separately, without the detector time the highest saved tick stood for the present. After a rollback it can precede a run, whose ticks then counted as future ones.

**Fix.** A cell marks a log's progress with `awaits_fence` from the start of its recovery until etcd has the trims that the fence's answers show. Settled runs and dumps
are `pending` meanwhile, from the tick at which the older store ends. They are never `unknown`, because no report could settle them. Open runs keep the writers' reports.
All ticks of a settled record count as past, and the estimate of the present is never before the last transition.

To count only committed extents would not do, because the cell commits reported ones before the fence. To wait for the end of the rebuild would hide found data while one storage node is down.

**Test.** `test_settled_run_is_pending_until_the_rebuild_has_found_it`, `test_stopped_run_is_pending_after_a_rollback_without_the_detector_time`,
`test_rebuilt_log_awaits_the_fence_but_not_an_absent_storage_node`, and on a cluster the first answer after the rollback in `test_rollback_confuses_no_released_stored_and_lost_run`.

**Cost.** One more boolean per log in a progress reply. A change of controller during a rebuild makes those runs `pending` again until its first fence.
