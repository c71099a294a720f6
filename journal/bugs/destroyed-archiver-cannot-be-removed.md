# A destroyed archiver could not be removed

**Found by** an independent model tester of the archive.

**Symptom.** With a file's last copy on a destroyed archiver, `apply` asked for a drain, `drain` waited for ever, and
`declare-lost` refused an archiver. The ticks stayed `pending`.

**Cause.** No command said that an archiver's disk will not return. Only a change of run controller, which forgot the inventory,
let the removal through, and that was [a bug itself](drain-gives-up-only-archive-copy.md).

**Fix.** `declare-lost` accepts a server whose archiver is down. The archive then treats it as removed: its copies are made again at
once, ticks without a copy are `storage_lost`, and `apply` may remove it. The declaration ends if the archiver answers again, and
its intact copies then cancel the gaps. A timeout was rejected, because silence is no evidence that a disk is destroyed.

**Test.** `tests/cluster/archive/test_archiver_removal.py`, and `test_archiver_that_is_declared_lost_holds_nothing`.

**Cost.** `Directives.lost_nodes` can name archivers. Nothing was measured.
