# One failed archiver disk made the run controller withdraw intact files

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** With one failed disk of three and 15 s of slow syncs on another, 11 files were withdrawn and a run lost 155 slot-seconds.
The [fix for slow archivers](slow-archiver-stops-trims.md) caused it.

**Cause:** A failed disk ranked above an archiver that had been slow. Its failures counted against the file's source, which was then
marked as slow too.

**Fix:** A failing archiver ranks last, and gets no copy while another can take it.

**Test:** `test_failed_disk_gets_no_copy_beside_an_archiver_that_was_slow`.

**Cost:** None.
