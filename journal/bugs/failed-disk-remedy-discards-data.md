# The remedy for a failed disk turned intact data into `storage_lost`

**Found by** an independent model tester of the data path.

**Symptom.** Both disks of a copyset fail a sync. Status advised `declare-lost` until their repair. They went on serving their data, and when their servers were rebooted, the 13.5 s that
repair had not copied yet became `storage_lost`.

**Cause.** The advice was wrong, and a declaration took effect at the node's next silence, whatever the node had shown since.

**Fix.** The remedy no longer advises it. A declared, failed disk that serves ticks which no working node has is recorded as [returned](returned-lost-node-is-no-source.md), so its silence
loses nothing without another declaration. That record ends once nothing lists the node. Refusing the command was rejected: the other copy can fail after it.

The same mistake: such a disk refused fences, and so counted as empty for ticks that no writer had reported. Once declared, it now answers them and is a source of the copy.

**Test.** `test_reboot_of_declared_failed_disks_loses_nothing_that_they_still_served` and `copy_from_declared_failed_disk` in `tests/simulation/test_declared_nodes.py`.

**Cost.** One field in the fence.
