# Released ticks that return with an archiver's disk

**Open.** Two cases of `tests/unit/archive_control/test_returned_released_files.py` are expected to fail. Each passes without its trigger. Neither fault loses data.

**Found by:** [new simulation seeds](../release-checks-0.4.0-installs.md#new-simulation-seeds). Both replay on 391aa2a7. The tests name no seed, because any change of the source reorders a seed's events.

## A false `storage_lost`

`python -m tests.simulation.scenario 8309010 1 succession`

1. A file is released. An archiver's disk is rolled back, so the file returns and is listed again, as intended.
2. That disk is unmounted, and the run controller fails.
3. The new controller has every archiver's inventory before it has read their release logs. It records the file as `storage_lost`.

It deletes the loss 1.1 s later and repeats the release, also if the disk never returns. The event `storage_lost` stays. `ArchiveRecovery.reconcile_catalogue` waits for the logs only during a recovery, as it did in 0.3.1.
[The earlier fix](../simulated-archive.md) of this symptom assumed that the controller already had the release record.

**Fix tried.** Always wait for the log of each archiver that answers, which changes one condition.

## A duplicate of a released file

`python -m tests.simulation.scenario 8207019 1 repair`

1. A file's only disk is unmounted, so its ticks are archived again.
2. The disk returns. The old file stays out of the catalogue, because the new one has its ticks.
3. The new file is released, with `--force`, before its ticks are trimmed underground.
4. The old file is listed, and was still listed 120 s later. It has the same SHA-256, so a later download repeats the released file's ticks.

`CopyReconciler._catalogue_file` compares a file with the released ranges only if some of its ticks are trimmed.

**Fix tried.** Also compare it if the released ranges cover all of it.

## Why the fixes are not in 0.4.0

With both, the two seeds and the two expected failures pass, as do the other tests of `unit/archive_control` and `simulation/test_archive_rewrites.py`. No cluster test ran with them.

They came after the release's last full test run had begun, and each risks more than its fault does. With the first, one archiver that answers but cannot serve its release log would delay every loss record without limit, so it needs a timeout or an alarm.
The second lets the archive delete a file in a new situation, where today it keeps one too many.
