# A returning server replaces a restored configuration

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** After a backup, the old installation removed two storage servers. The underground was installed anew as at the backup, restored without an `apply`, and took a run
and a real dump. The surface then booted, and the recovery adopted its generation. That removed the two servers without a drain, so acknowledged ticks of the dump were unreadable
until `runctl config rollback` returned the restored generation. If the later generation removes slots, they leave the open run and dump.

**Cause.** [Configurations are ordered by the time of their `apply`](old-installation-replaces-configuration.md), and a restored one keeps the backup's time.

**Failed attempt.** A restore stored the present time in the configuration, as `apply` does. That fixed this case and caused a worse one, which an independent model tester of
the restore found: storage nodes were added after the backup, only the control servers lost their disks, and the restore preceded the boot of the other servers. The recovery then
discarded the agents' later generation and committed `storage_lost` for a verified dump on intact disks, which no later `apply` repaired. The change was reverted.

Preferring the restored configuration only once the new installation has captured something was rejected. That compares the detector's clock with a wall clock, and an offset
between them would undo an `apply` in an ordinary rollback.

**What a fix needs.** Either configuration can list storage nodes and slots that hold data and that the other lacks, so no order between them is always right.
The recovery has to use the nodes and slots of both.

**Tests.** In `tests/unit/api/test_restored_generations.py`, `test_later_generation_of_the_old_installation_does_not_replace_a_restored_configuration` is expected to fail.
`test_storage_node_that_was_added_after_the_backup_is_recovered_after_a_restore` fails with the reverted change.

**Later.** [Fixed](../merging-histories.md).
