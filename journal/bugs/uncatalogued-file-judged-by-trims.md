# A file outside the catalogue was judged without the releases

**Found by** the [review of the archive](../evidence-review-archive.md). Both symptoms were shown only in unit tests.

**Symptom.** After a loss of etcd, a staged repair copy was deleted although it was the file's last copy. In the opposite case, an older file that a
returned archiver held brought released data back into the catalogue.

**Cause.** Both files have trimmed ticks that no stored file holds. That was always taken for a release if the file was staged, and never if it was published.

**Fix.** Both decisions now use the archivers' release logs, and wait until those are read. A file with trimmed ticks that are neither in a usable file nor released is
catalogued. A staged one is not deleted while the trims are unknown, unless other files hold all its ticks. During a recovery, a release counts
only if it [was not that of a duplicate](recovery-lists-replaced-file.md).

**Test.** Five tests of replaced and staged files in `tests/unit/controller/test_archive_overlaps.py`.

**Cost.** A new run controller lists such a file up to 10 s later. An older file of released data keeps its disk space until an operator deletes it.
