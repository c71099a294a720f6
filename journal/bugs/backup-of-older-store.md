# A backup could hold a store that was not recovered yet

**Found by** an independent model tester of the operator's tools, from reading.

**Symptom.** Just after a loss of etcd, `store backup` succeeded with an empty store. It replaced no file, but a script that keeps only the newest backup would have kept that one.

**Cause.** Its read was not checked against the numbers that the controllers have seen.

**Fix.** It reads through `StoreGuard`, like the reads of runs and dumps. It does not wait for the later steps of a recovery, because they rebuild what a restore ignores or finds again.

**Test.** `test_older_store_gives_no_backup_before_its_recovery` in `tests/unit/api/test_store_backup.py`.

**Cost.** After an API server has started or lost contact with etcd, a backup needs one answer from a run controller.
