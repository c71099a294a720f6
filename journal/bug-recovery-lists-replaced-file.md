# A recovery of etcd listed a replaced file beside its replacements

**Found by** an independent model tester of the archive's fixes, on a real cluster.

**Symptom.** A withdrawn file had returned with its disk, and stayed outside the catalogue. After a wipe of etcd, `download` had its fragments twice.

**Cause.** The recovery catalogued files in the order of their names, and as each archiver answered. So the withdrawn file came first. Each replacement had
ticks beyond it, and was admitted too.

**Fix.** Unknown files are catalogued newest first, by term and sequence number. A published one waits until every archiver has reported, or has been silent for 10 s.

**Still open.** If every holder of the replacements is silent for longer, both are listed. No data is lost. Taking the covered file out of the catalogue afterwards was
not done: a loss that is recorded for a file becomes final when its entry goes, and so does the loss of its off-site mark.

**Test.** `tests/unit/controller/test_archive_recovery_order.py`. The open case is expected to fail.

**Cost.** With a silent archiver, a recovery lists files up to 10 s later.
