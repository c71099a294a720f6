# A new installation deleted intact archive files before the restore

**Found by** an independent model tester of the operator's tools.

**Symptom.** On a new installation that had kept the archivers' disks, two archivers were off for 14 s. Their file was withdrawn and deleted, and after `store restore` its dump was lost.

**Cause.** A file without a trim counted as still underground. [Keeping its copies until the trim](recovery-forgets-removed-slots.md) is not enough, because the restored dump
would be archived again as gap records.

**Fix.** Before a withdrawal, the file's cell must confirm that its ranges are final, and that the logs have extents or losses in them. Otherwise the file stays, and raises
`archive_file_lost` while it has no copy.

**Test.** `tests/cluster/archive/test_withdrawal.py`, and `test_file_is_not_withdrawn_unless_the_logs_have_its_records`.

**Cost.** One new daemon request. Such a file holds up the trims of its logs until a copy returns or an operator releases it.
