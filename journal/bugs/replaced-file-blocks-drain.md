# A replaced archive file blocked its server's drain for ever

**Found by:** an independent model tester of the fixes of severity 1.

**Symptom:** An archiver returned with a file that had been archived again. `drain` waited for "the only copy", which no command could
release.

**Cause:** The drain counted files outside the catalogue, and only catalogued files are copied.

**Fix:** It does not count replaced files. Still open: when the replacement is released, the old file is listed, and needs a second
`release`.

**Test:** `test_replaced_file_blocks_no_drain`, and an expected failure beside it.

**Cost:** None.
