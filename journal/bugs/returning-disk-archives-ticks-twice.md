# A returning archiver disk put a run into the archive twice

**Found by** an independent model tester of the archive.

**Symptom.** A run's only archive copy was on a disk that went away, so the run was archived again. When the disk returned, `download` had every fragment twice.

**Cause.** Only a staged file was checked for overlaps. A published one that the catalogue lacked was always added, because after a restore it may be the only copy.

**Fix.** A published file that overlaps stored files stays out of the catalogue. Deleting it [lost data](returning-only-copy-deleted.md). It is still added if it has trimmed
ticks that no usable file holds, since a duplicate is better than a loss. Duplicates that an earlier release catalogued stay; `release NAME` removes one.

**Test.** `tests/unit/controller/test_archive_overlaps.py`.

**Cost.** A rebuild of the catalogue searches the neighbours of each file. It was not measured.
