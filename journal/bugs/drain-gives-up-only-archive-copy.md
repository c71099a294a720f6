# `drain` and `apply` gave up the archiver with the only copy

**Found by** two independent model testers, of the operator's tools and of the archive.

**Symptom.** After a change of run controller, `drain` called the archiver with a run's only copies drained, and `apply`
removed it. The whole run became `storage_lost`. With the surface link cut, the window had no time limit.

**Cause.** The archive's drain blocker counted the files that the catalogue and the archiver's inventory both list. A new
run controller has neither for over a second, and never gets the inventory of a silent archiver. No blocker meant drained.

**Fix.** An archiver is drained only once it has reported its inventory in this term. The same mistake was in five more places:

- A reported file that the catalogue lacks, as after a rollback, now counts. So does a staged or damaged copy.
- A silent archiver may have gained any file since its last inventory, so it waits for every file that has no other copy.
- A file whose copies were all on drained servers could still be trimmed afterwards. It no longer allows a trim.
- A run controller that was still recovering had not registered its blockers, so `get servers` showed `drained`.
- A cell that is rebuilding its logs does not know a storage server's extents yet, so it no longer confirms a drain.

The last two come from reading. So does a later one: after `undrain` and `drain`, a cell's answer to the first drain was used until its next summary.
A summary must now be as new as the drain.

**Test.** `tests/unit/controller/test_archive_drain.py`, `tests/unit/controller/test_drain_evidence.py`, `tests/cluster/archive/test_archiver_removal.py`.

**Without the fix.** Each test of `test_drain_evidence.py` fails without its condition: the summary's revision, the rebuild and the controller's
loaded state.

**Cost.** An archiver that was drained and switched off before a change of run controller shows as `down` instead of `off`, and
must return or be declared lost before its removal. A drain also waits for the copy of an untrimmed file, if another archiver has room.
