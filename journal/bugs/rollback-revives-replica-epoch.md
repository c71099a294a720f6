# A rollback that forgot only a move left the trigger with a refused epoch

**Found by:** an independent model tester of the clients.

**Symptom:** etcd went back to before a replica's move. The replica started again with its older epoch, every API server refused it as stale, and a burst started no dump.

**Cause:** No high-water mark covered replicas' epochs, so the rollback was not detected.

**Fix:** Agents and run controllers keep the highest replica epoch as a mark. The store's value is the highest epoch of its records, or `live/replica_epoch`, which is written before a record is deleted. A counter in every placement's transaction was rejected, because batches can commit out of order and would then lower it.

**Test:** The first two tests of `tests/cluster/store/test_process_recovery.py`.

**Cost:** One more commit before replicas are removed. Such a rollback now causes a full recovery, which skips 10 run and dump numbers.
