# A recovery recorded an archived dump as lost

**Found by** independent model testers of the archive and of the operator's tools.

**Symptom.** After storage disks had been replaced one by one, a loss of etcd made an intact, archived dump `incomplete`, with 8
to 152 slot-seconds of `ring_overrun`, or unreadable.

**Cause.** The trimmed tick came back only from the storage nodes, and a new disk does not know it. The hole was then committed as
a loss. A hole after the log's last data was not decided at all.

**Fix.** A rebuilt log closes no requested hole until the run controller has described the whole catalogue and the released
ranges. If the archive covers the log's first hole, and no extent precedes it, the trimmed tick is raised over it, which deletes
nothing. The retired lease stays until the holes of all remembered runs and dumps are decided. `declare-lost` waits for the same
complete catalogue. Extents without replicas were considered, and dropped because repair and health assume that there are none.

**Test.** `tests/cluster/store/test_archive_recovery.py::test_dump_that_only_the_archive_knows_keeps_its_data_and_its_losses`.

**Cost.** After a recovery, real losses stay `pending` for a few more seconds, or for as long as an archiver is
silent (not measured). `PlanArchive` has a new field with a default.
