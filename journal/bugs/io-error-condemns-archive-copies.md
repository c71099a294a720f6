# A transient I/O error marked intact archive copies as damaged

**Found by** an independent model reviewer of the source.

**Symptom.** After 8 s of failing syncs on both archivers, both copies of a run were `*.damaged`, with unchanged bytes. The run stayed
`pending`, and the alarm's remedy, `release`, would have deleted it.

**Cause.** The scrub took any `OSError` for damage, and never checked a damaged copy again. It also synced each file, which a read does not need.

**Fix.** Only a complete read with another SHA-256 renames a copy. After any other error the copy keeps its name and is checked again, with at most a
tenth of the time spent on checks that fail. Meanwhile it does not count as intact, so a bad sector still causes a repair and allows no trim.
Damaged copies are checked when they change, at each start and in each pass of the scrub, which also recovers those that 0.3.0 renamed wrongly.
A file whose copies are merely unreadable raises `archive_copy_unreadable`, which advises against a release.

**Test.** The first four of `tests/unit/archive/test_scrub.py`.

**Without the fix.** `test_file_with_an_unreadable_copy_is_not_called_lost` fails if health ignores the read error. Nothing failed if the archiver
omitted that error, so `test_report_distinguishes_an_unreadable_copy_from_a_damaged_one` was added, which does.

**Cost.** Each start reads the damaged copies once. It was not measured. A reported copy has the new field `read_error`.
