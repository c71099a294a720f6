# A repeated download confirmed bytes whose sync had failed

**Found by** a model tester, with ext4 on a thinly provisioned loop device.

**Symptom.** The first `download` failed with `ENOSPC`. The second exited with 0. After a remount, all 2,067,251 bytes of the file were zero.

**Cause.** Linux reports a failed writeback once, marks the pages clean and keeps them. The partial file stayed, the second attempt hashed the page
cache, and its sync had nothing to write.

**Fix.** A failed sync of the file or its directory deletes the file. That alone misses a process that is killed first, and the files that earlier
releases left. So a partial or complete file is also synced and evicted before it is hashed.

**The same mistake elsewhere.** An archiver's start hashed a staged file in the page cache, and now evicts it first. Lines of the release log whose
sync had failed counted as logged, and are now truncated. Exports, backups and an archiver's writes and copies already deleted their file, and the
last two read it back from the disk.

**Test.** `tests/unit/client/test_failed_syncs.py`, and two tests of `tests/unit/archive/test_stored_bytes.py`. They model the page cache, so they
need no root. Each change has a test that fails without the fix.

**Cost.** A failed sync repeats the whole file's transfer, and a resumed download reads its bytes from the disk.
