# An archived, incomplete dump became complete after a recovery

**Found by** an independent model tester of the operator's tools.

**Symptom.** etcd and the controllers lost their disks. An archived dump's 24 lost slot-seconds became 0.

**Cause.** Only the cell controllers' files remembered losses, and the rebuild skips trimmed ticks.

**Fix.** A recovery writes `archive_rebuild`, which has the older store's trims. The run controller has the archivers read the gap
tables of every file beyond those, and adds the losses to the index. Until then the API lists those ticks as `pending`, so no dump
is `complete` on a guess. The losses inside a file that was released come back only from a backup or a cell controller's file.

**Test.** `tests/cluster/store/test_archive_recovery.py::test_dump_that_only_the_archive_knows_keeps_its_data_and_its_losses`.

**Cost.** One new etcd key and the new request `ReadFileLosses`. After a total loss of etcd every stored file's tables are read
once (not measured).
