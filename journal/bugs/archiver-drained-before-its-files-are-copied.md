# An archiver counted as drained before its files were copied

**Found by** an independent model tester of the operator's tools.

**Symptom.** One copy of a file had decayed without a new modification time. `drain` of the other holder returned within a second, `apply` removed it, and the file was lost.

**Cause.** One other copy in an inventory was enough for a drain. That is adequate for a reboot, but `apply` and the operator take it as permission to remove the disk.

**Fix.** An operator's drain waits until each file has `replica_count` copies on the archivers that stay, or one on each if they are fewer, and until those copies have been read again.
A copy that fails the check is repaired from the draining archiver. Making only `apply` strict was rejected, because the documented `drain` and then `apply` would fail.
The drains of `runctl reboot` keep the weaker rule, since the server returns. At first `apply` accepted such a drain too. It now refuses until an operator has taken the drain over.
A cancelled reboot still lists its servers, which gave their later drains the weaker rule; only a running one counts now.

**Test.** `test_drained_archiver_leaves_an_intact_copy` on a cluster, and `test_drain_waits_for_checked_copies_on_the_archivers_that_stay`.
For reboots, `tests/unit/api/test_apply_during_reboot.py` and `test_rolling_reboot_needs_only_one_other_copy`.

**Cost.** The drain of an archiver takes as long as copying and reading its files at the archive's rate limit, which for a large archive is days. It waits while the others are full or down. The checks start again
after a change of run controller, for the files that it still holds. None of this was measured.
