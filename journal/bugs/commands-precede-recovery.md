# Commands were committed to a store that was not recovered yet

**Found by** an independent model tester of the operator's tools, by reading.

**Symptom.** An `apply` on a just-wiped store succeeded as generation 1, without any safety check. Lists of runs and dumps lacked
what the store had forgotten.

**Cause.** Only changes of the control record passed `StoreGuard`.

**Fix.** `commit_command` verifies the store before it decides and before it commits, and so do the lists before they read.

**Test.** `tests/unit/api/test_store_backup.py::test_older_store_takes_no_command_before_its_recovery`.

**Cost.** After an API server has started or lost contact with etcd, commands and those lists need one answer from a run controller.
