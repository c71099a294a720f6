# The test of three replicas no longer required `at_risk`

**Found by** a model reviewer of the tests' history.

**Symptom.** 56fdeed removed the checks for `storage_copy_missing` and `at_risk` after two of three copies fail.

**Cause.** Repair then began at once, and could end before the test read the status. The system had no fault.

**Fix.** A further test keeps writers off the storage servers and partitions those from the storage nodes, so repair cannot finish. It requires both, ends the partition, and requires the repair.

**Test.** `test_health_is_at_risk_until_two_missing_copies_of_three_are_repaired` in `tests/cluster/storage/test_repair.py`.

**Cost.** 13 s of test time.
