# A new installation repeated the names of archive files

**Found by** an independent model tester of the operator's tools, from reading.

**Symptom.** Run 1 was archived and released. After a new installation without a restore, its run 1 got the same file name, `run000001_reduced_0001-000001.hdf5`.
The catalogue, the release logs and off-site copies identify a file by its name.

**Cause.** The name's unique part was the controller's term and a counter, and both begin at 1 again.

**Fix.** The name ends with the second of detector time at which the file's ranges end. To skip the names that archivers report was rejected, because an archiver can be absent.

**Test.** `tests/unit/controller/test_archive_file_names.py`.

**Cost.** New files have longer names. Existing files keep theirs.
