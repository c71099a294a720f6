# After a rollback, a file that had been archived again was recorded as lost

**Found by** the [review of recovery](../evidence-review-recovery.md). It was shown only in a unit test.

**Symptom.** A file was withdrawn and its ticks were archived under another name. After a rollback to before that, those ticks
became `storage_lost`, although the second file was intact.

**Cause.** The older catalogue had the first file as stored. It had no copy, and its ticks were trimmed.

**Fix.** Once every archiver has answered, the recovery withdraws a file without a copy if published or released files cover all its trimmed ticks.

**Test.** `tests/unit/controller/test_archive_recovery.py::test_entry_of_a_file_that_was_archived_again_records_no_loss`.

**Cost.** None known.
