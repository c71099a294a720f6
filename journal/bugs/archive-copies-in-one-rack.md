# Both copies of an archive file were in one rack

**Found by** an independent model tester of the archive.

**Symptom.** With three archivers in two racks, 75 of 425 files had both copies in one rack.

**Cause.** The target of a copy was chosen among the idle archivers only. A surplus copy was chosen by name alone.

**Fix.** A copy waits for a busy archiver in another rack, if that one has room and is neither slow nor failing. The copies that stay are in as many racks as possible.
Existing copies are not moved.

**Test.** `tests/unit/controller/test_archive_racks.py`. The tester's count was not repeated on a cluster.

**Cost.** With two racks, the rack with fewer archivers takes one copy of every file, which limits the archive's rate. It was not measured.
