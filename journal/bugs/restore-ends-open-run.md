# A restore before the recovery ended the open run in the past

**Found by** an independent model tester of the operator's tools.

**Symptom.** `store restore`, run while wiped etcd members started, stopped the open run and dump at the time of the backup. The
dump lacked 495 of 720 slot-seconds and was `complete`.

**Cause.** The restore did not pass `StoreGuard`. It took the empty store for the truth, and wrote a control record without runs
whose version outranked what the daemons remembered.

**Fix.** A restore verifies the store before it reads and again before it commits, so it always follows the recovery of the run
state and finds the open records. The guard now compares the configuration's generation too, so a backup's spec cannot precede
a newer one that only the daemons have. Lowering the version that a restore writes was considered and dropped: on a new
installation, one old agent that returns would then outrank the present run.

**Test.** `test_restore_waits_for_the_recovery_of_an_older_store` and the next one in `tests/unit/api/test_store_backup.py`.

**Cost.** After an API server has lost contact with etcd, a restore needs an active run controller.
