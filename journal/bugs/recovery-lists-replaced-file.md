# A recovery of etcd listed a replaced file beside its replacements

**Found by** an independent model tester of the archive's fixes, on a real cluster.

**Symptom.** A withdrawn file had returned with its disk, and stayed outside the catalogue. After a wipe of etcd, `download` had its fragments twice.

**Cause.** The recovery catalogued files in the order of their names, and as each archiver answered. So the withdrawn file came first. Each replacement had
ticks beyond it, and was admitted too.

**Fix.** Unknown files are catalogued newest first, by term and sequence number. A published one waits until every archiver has reported, or has been silent for 10 s.

If every holder of the replacements was silent for longer, both were still listed. A file now leaves the catalogue once newer files with an answering copy cover
it, in the transaction that adds the replacements which it had kept out. It stays while a loss is recorded for it, because that loss would become final. Its off-site mark is dropped.

A recovery also listed such a file if its replacements had been released, because the release might have been that of a duplicate, with the older file kept on purpose.
The release record now says so (`was_duplicate`), and any other release of a newer file counts as a replacement. Records of 0.3.0 do not say, so for them the file is still listed.

That stays open, as an expected failure. After a release by 0.3.0, the disks are the same whether the older file was withdrawn or was kept on purpose. Only the lost
catalogue knew which. To list a withdrawn file offers released fragments again, and `release` removes it. To omit a file that was kept would hide its data.

**Test.** `tests/unit/controller/test_archive_recovery_order.py`.

**Without the fix.** The test fails if unknown files are catalogued oldest first, and if missing inventories are not awaited. The later removal of
duplicates had hidden the missing wait, so the test also checks the catalogue before that step.

**Cost.** With a silent archiver, a recovery lists files up to 10 s later. Release records and polls have one new optional field each.
