# A recovery hid the losses of removed slots

**Found by** an independent model tester of the operator's tools, from reading.

**Symptom.** A module was removed before its run was archived, and then etcd and the storage disks were lost. The run listed no gap for the module's slots.

**Cause.** A rebuilt log took its requests from the slot's configuration, which a removed slot lacks. Without a disk or a file that named it, the slot got no log at all.

**Fix.** The recovery also rebuilds the removed slots of the last 500 runs and dumps, and takes their requests from those records, open runs included.

The new test showed two more wrong answers during the recovery. A removed slot's ticks counted as saved, and are now `pending`. And the recovery ended up to a second before
its last trimmed ticks without a file became `storage_lost`, so `verify` failed on them instead of answering with status 503. They are now decided first.

**Test.** `test_recovery_lists_the_destroyed_ticks_of_a_removed_module_as_lost` on a cluster, `test_ticks_of_a_removed_slot_are_pending_while_the_logs_are_rebuilt`, and
`test_recovery_ends_with_no_pending_tick_if_every_archiver_has_answered`.

**Cost.** Each cell reads the recent runs and dumps once more in a recovery.
