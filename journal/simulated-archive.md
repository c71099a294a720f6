# The archive in the seeded simulation

**Problem.** The archiver and the run controller's archive reconcilers delete data, but the simulation replaced both with 55 lines that read a log and wrote its trim key.
Their races appeared only on real clusters, one timing at a time.

| Option | Result |
|---|---|
| An in-memory file system under the repository | Rejected on paper. It needs an interface through the repository, the transfers, the scrub and the HDF5 library, and the shipped file code would not be the tested one. |
| A model of the archiver under the real reconcilers | Rejected on paper. The order of syncs, renames and deletions is where a power loss does harm. |
| Real files, with threads run inline and `fsync` recorded instead of called | Chosen. The daemon only gained a function that starts it without lowering the process's priority. |

A power loss rebuilds the directory from what was synced. Each directory keeps all or none of its unsynced changes, independently of the others, which is harsher than ext4's one journal.
The oracle reads the same record, so a copy counts only if it would survive. Eight seeds gave equal fingerprints in processes with different hash seeds.

The old model stopped trimming when the faults ended, so the checks of replicas and repair had extents to look at. To keep that, the archivers are killed for those checks. They then archive
the backlog under further faults, and the files are compared with what readers got before.

**What it found.**

| Find | Fix |
|---|---|
| A deleted copy's directory was not synced before its manifest was removed. After a power loss the data file could return without a manifest, and keep its space for good. | One more sync |
| A damaged copy of a replaced file was never deleted. | It is deleted unless the other files have a loss within its ranges. |
| A released file that returned with its disk, and vanished again, was reported as `storage_lost` for one pass. | A file with a release record gets no loss, and its release is repeated. |

No seed showed a tick that was deleted too early or archived twice. Four mutations in `test_mutations.py` show that the oracle would notice.

**Not covered.** etcd's rollback and the archive's recovery, drains, full archive disks, and the loss of `replica_count` copies. So no random seed rewrites a file. `tests/simulation/test_archive_rewrites.py`
plants two overlapping files, and has them rewritten under the same faults.
