# Reads answered from a store that had gone back

**Found by** `tests/cluster/store/test_history_after_recovery.py`, which asks every API server about every run and dump during a
recovery, and by reading the code around its finds.

| Symptom | Cause | Fix |
|---|---|---|
| `get runs` was once empty just after etcd's disks were wiped. | The store was verified before the read. The read then waited for etcd, and the new, empty store answered it. | `StoreGuard.read_verified` repeats the verification and the read if contact was lost meanwhile. Listings, single records and losses all use it. |
| A stopped run was described as open (from reading, and a unit test). | One record was verified only if it was missing. | The same. |
| `verify` said FAILED of intact and released runs. | It took "no archiver has reported yet" for a violation. | During a recovery, any violation gives status 503. At first only an unreadable range did, and the test then once saw FAILED for an archived loss that was not indexed again yet (`tests/unit/api/test_verify_in_recovery.py`). |

A second verification after the read was rejected. It waits for the controller, so it passes once the recovery has committed, although the read came before.

**Test.** That test, `test_listing_is_not_answered_from_a_store_that_is_wiped_during_it` and the one before it in
`tests/unit/api/test_restored_history.py`. `test_rollback_confuses_no_released_stored_and_lost_run` expected the FAILED, and now expects the 503.

**Cost.** After an API server has started or lost etcd, `describe` and `get gaps` need one answer from a run controller, as listings did already.
`verify` reads four more keys.

## The remaining reads

An independent tester with a recorded load saw `get partitions` report a stopped run as running, and `get exclusions` omit an exclusion, until
the recovery had committed. Those routes did not use `read_verified`. Now they do, as do `GET /locks`, `/config`, `/config/versions` and
`/processes/{name}/checkpoint`, at the same cost (`tests/unit/api/test_reads_after_rollback.py`). `status` is not verified, because it must answer in an outage.

**Later.** `status` now shows such a run state [as unknown](../history-position.md).
