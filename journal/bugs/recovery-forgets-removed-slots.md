# A recovery forgot removed slots, and their archive files were then deleted

**Found by** an independent model tester of the operator's tools.

**Symptom.** A module was removed with its servers, and etcd was lost. Runs and dumps with its slots could not be exported any more. After a 14 s outage of two archivers,
the module's files were withdrawn and every copy was deleted, while the dump stayed `complete`.

**Cause.** A recovery rebuilds the slots that the configuration, etcd or a storage node knows. So nothing restored these logs' trims, and a file without a trim counts as
still underground. The copies of a withdrawn file were deleted before any replacement existed.

**Fix.** Before a recovery ends, each such log is recreated by the cell that keeps its slot, final and trimmed up to the end of its files and releases. The recovery then examines those
ticks like all others. Independently, a copy of a withdrawn file that may be intact stays until its ticks are trimmed, which proves that they were archived again.

The same applies to a configured slot that none of the last 500 runs or dumps has captured: after a restore on a new installation, its older runs could not be read.
Its log is recognized by a final tick before the end of its files (`test_new_installation_reads_a_module_whose_last_run_is_not_among_the_recent_ones`).

If a removed slot's only files returned after the recovery had ended, `export` failed until the next one. The run controller now repeats the archive's part of the recovery
when the cell has no log for such a file (the last test of `tests/cluster/store/test_returned_archive.py`). Like any recovery, that waits for every archiver.

**Test.** `test_recovery_restores_the_logs_of_a_removed_module_whose_disks_are_gone` on a cluster, and `test_intact_copy_of_a_withdrawn_file_stays_until_its_ticks_are_trimmed`.

**Cost.** One new daemon request. A withdrawn file keeps its space a little longer.
