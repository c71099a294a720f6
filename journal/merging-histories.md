# A recovery merges two histories

**Problem.** A new installation counts runs, dumps and generations from 1, or from its backup. When a server of the old one returned, the recovery picked one configuration and one
record per number. Both histories can own data, so either choice lost some:

- A restored configuration kept the backup's time, so a later generation replaced it. Its storage nodes left with their data, and its slots left an open dump. An expected failure showed that.
- A remembered run or dump [whose number was in use](bugs/restore-omits-reused-numbers.md) was dropped.
- A remembered run [named a generation](bugs/old-installation-replaces-configuration.md) that meant another file, and a wrong wall clock could order two configurations wrongly.

## The configuration

| Option | Result |
|---|---|
| A restore counts as an `apply` | Alone, it drops the storage nodes that were added after the backup. That was [tried and reverted](bugs/returning-server-replaces-restored-configuration.md). |
| The later generation wins, and keeps the running storage nodes and the slots of open records | Rejected as the main rule, by reading. Agents without a controller adopt a later generation from their peers, and would stop those nodes before any recovery asks them. The later generation can also name etcd members that no longer exist. Merging single slots means merging modules, partitions and cells. |
| A restore counts as an `apply`, and gains the other's storage nodes and archivers | Chosen. Adding a server is always safe, and the agents' existing check of the time keeps them from adopting the other. |

That alone would stop capturing the slots that were added after the backup, which the later generation had brought back. So one that only adds slots, and keeps the control plane, wins instead, and gains the restored nodes.

Two checks cover the remaining orders, such as a wrong clock. A node that the winner lacks stays if it answers with unarchived data, or is a running archiver. And a configuration that lacks a slot of the adopted run state
loses against one that has them all. A recovery adopts one whole control record, so one of the two fits, and slots never need merging.

After an `apply`, the other's absent nodes are not added. The operator has declared the hardware then, and absent nodes in two racks would block the recovery.

`apply` and `restore` now take their time from the detector's clock, and from the wall clock only if no front-end answers.

## Runs and dumps

Caches are keyed by number, and kept the more final form, even if it was another run. Now the one that began last keeps the number, and the run controller holds the other until a recovery has given it a free one.
The logs and the archive are then examined again from that record's start, as after a restore.

Moving the store's generations above the other's, as a restore does, was rejected. A returning server has no files of its generations, so the operators' numbers would change for nothing.
The run gets generation 0 instead, and a backup that has the run replaces it.

**Limits.** A returning server whose counters are all below the store's starts no recovery. If an open run takes the number of a stored one, that one's [events stay with the number](bugs/renumbered-run-loses-its-tag.md).
With no front-end and a wrong wall clock, the earlier configuration can still win, but it drops no running node with data and no capturing slot.

**Tests.** `tests/cluster/store/test_returning_configuration.py`, `tests/unit/controller/test_spec_merge.py`, `tests/unit/runs/test_remembered_records.py` and `tests/unit/api/test_restored_generations.py`.
