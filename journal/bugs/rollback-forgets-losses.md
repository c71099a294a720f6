# A rollback of etcd and the controllers' disks forgot unarchived losses

**Found by** the seeded simulation ([an older store](../older-store.md)), and a cluster test of recoveries.

**Symptom.** An unarchived loss came back as `ring_overrun`, whatever its reason was. If a node held one unacknowledged copy of its ticks, that data replaced the gap.

**Cause.** Only etcd and the cell's controllers had the loss, and they usually share servers.

**Fix.** Once a second, the cell's controller sends its new losses to the agents of storage servers in `replica_count` + 1 racks, which sync them. A recovery asks the agents
of all working storage nodes, and writes their losses back before it rebuilds the logs. Gap records in the storage nodes' log files were rejected: they would need a new record
type in fences, inventories and repair, and a full disk would block a gap's commit.

**What remains.** If those agents' disks go back too, or all power fails within a second of the commit, no disk shows the gap. Saved data whose second copy was on a replaced disk then looks
exactly the same, so any rule that keeps the gap also discards saved data. The data is what the front-end sent, so it is taken
(`test_unacknowledged_data_does_not_replace_a_forgotten_gap`, which is expected to fail). `not_requested` gaps are not copied.

**Test.** `test_reason_of_an_unarchived_loss_outlives_etcd_and_the_controllers` on a cluster, and `tests/unit/agent/test_loss_records.py`. That a restored loss keeps unacknowledged data out is the existing
behaviour for a controller's own record, and has no new test.

**Cost.** One new file on agents, which is rewritten at most once a second while losses occur, and two new requests. A silent agent delays a recovery by up to 1 s.
