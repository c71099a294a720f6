# `release` freed nothing on a full archiver disk

**Found by** an independent model tester of the archive.

**Symptom.** `release` exited with 0, but 6 of 6 files stayed on the full disk. That archiver stopped reporting, so later files had one copy.

**Cause.** The archiver appended to `released.jsonl` before it deleted a file, and the append needs space. The error ended the whole poll.

**Fix.** A release is first recorded by renaming the manifest to `*.released`. Then the file is deleted, and the manifest moves into the log when
there is room. A start completes an interrupted release. A failed deletion is reported as the archiver's error, and the poll goes on. Deletions precede
publications. Deleting before any record was rejected: after a crash, a released file would look like a lost one.

**Test.** `tests/unit/archive/test_release.py`.

**Cost.** One more directory sync for each released copy, which was not measured, and a new file name in `manifests/`.
