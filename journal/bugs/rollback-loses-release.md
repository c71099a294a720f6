# After a rollback, a released run was listed as lost

**Found by** independent model testers of the archive and of the operator's tools.

**Symptom.** etcd went back to before a `release`. All of that run became `storage_lost` for good.

**Cause.** The older catalogue had the file as stored, and no archiver had a copy. Their release logs were never read.

**Fix.** The run controller reads the release logs during a recovery, and whenever an archive loss exists. A stored file that has
no copy and is in a log, with the same SHA-256, is released again, and its loss is removed. A file that still has a copy is kept,
because an operator may have put it back.

**Test.** `tests/cluster/store/test_archive_recovery.py::test_rollback_confuses_no_released_stored_and_lost_run`.

**Without the fix.** If the release logs are not read, the case with destroyed files fails at "a released file is listed as lost", and the case with
intact files never becomes healthy. Omitting only the repeated release fails neither, because the released ranges then withdraw the file.

**Cost.** The release logs stay in the run controller's memory for the rest of that term (not measured).
