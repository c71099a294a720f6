# Commands failed on a directory's sync, but left their files

**Found by** a model tester, who made `fsync` of a directory return `EINVAL`, as some network file systems do.

**Symptom.** `export`, `store backup` and `token create --output` failed with their files in place, so a repeat was refused.

**Cause.** The directory is synced after the rename, and only the temporary names were cleaned up. A file system without that sync was taken for a
failing one.

**Fix.** `EINVAL` and `ENOTSUP` from a directory's sync are no errors, for the daemons too. After any other error, the commands delete the files that
they have created.

**Test.** The two tests about directories in `tests/unit/client/test_failed_syncs.py`, which fail without the fix.

**Cost.** On such a file system, a new name is only as durable as the file system makes it by itself.
