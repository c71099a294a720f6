# `export_data` ended its caller with SIGSEGV on a full disk

**Found by** an independent model tester of the archive.

**Symptom.** A small export from Python crashed the calling process when a write failed, and left a `.writing` file. The archiver uses the same writer.

**Cause.** The HDF5 library (2.0.0 here) crashes when it closes objects after a failed write.

**Fix.** HDF5 writes through a Python file object that never reports a failure. It keeps the first error, and `Hdf5Writer` raises that after the call. Reserving space first was
rejected because it does not cover `EIO`, and a worker process for every export because the archiver would still crash.

**Test.** `test_failed_write_raises_os_error_and_does_not_crash_the_process`, in `tests/unit/archive/test_hdf5.py`, with 47 limits on the file size.

**Cost.** The writer alone, without syncs, in three alternating trials on 4 cores of a busy machine:

| File | Before (s) | After (s) |
|---|---|---|
| 3,000 logs, 20 MB | 0.78, 0.75, 0.78 | 0.88, 0.92, 0.95 |
| 60 logs, 472 MB | 0.20, 0.19, 0.19 | 0.25, 0.26, 0.20 |

The archive and export benchmarks were not repeated.
