# A returning archiver's only copy of a dump was deleted

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** One archiver was off, the other had a new disk, and etcd was lost. The dump became `ring_overrun`, and its intact file was
deleted when the archiver returned. Two fixes of this release caused that together.

**Cause:** A recovery assumed that fewer than `replica_count` silent archivers hide no file. The resulting file of gap records then
counted as the [replacement](returning-disk-archives-ticks-twice.md) of the real one, because only tick ranges were compared.

**Fix:** A recovery waits for every archiver that is not declared lost. A published file is never deleted because others cover its
ticks. That was not enough: the unrequested ticks before the dump were archived
meanwhile, and their file kept the real one out of the catalogue. So until the trims are known, a file with any further tick is catalogued.

**Test:** `test_returned_file_with_further_ticks_is_catalogued_while_the_trims_are_unknown`, `test_catalogue_is_incomplete_while_one_archiver_is_silent` and
`test_returned_file_whose_ticks_other_files_hold_is_neither_listed_nor_deleted`.

**Cost:** After a recovery, forgotten ticks stay `pending` while any archiver is away. A replaced file keeps its disk space until an
operator deletes it.

**Update.** [Files that share ticks are now rewritten, and replaced ones deleted](../one-record-per-tick.md).
