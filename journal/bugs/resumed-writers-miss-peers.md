# Writers that restarted together without etcd did not know each other

**Found by:** an independent model tester of capture.

**Symptom:** With etcd down, all readout processes were killed once and resumed. After a rack loss, two or three slots fell 7 s behind, and status said that their data was lost. No tick was.

**Cause:** An assignment omits the lease of a process that has exited. The first of a slot's two writers to return got one without the other, and the other's return
changed no record, so nothing sent a second. The owner then sent its standby no reports, and the standby spent its capacity on duplicates. The fix for [restarts without a controller](../../docs/architecture.md#a-restart-without-a-controller) introduced this.

**Fix:** When a process registers whose predecessor still has a lease, that slot's other writers get an assignment too. The tester's script then passed.

Until etcd returns, `no_spare_capacity` can still be raised although capacity is unchanged, because the forecast does not count a resumed lease.

**Test:** `test_writers_that_return_one_after_the_other_without_a_store_know_each_other` in `tests/simulation/test_lease_succession.py`, which fails without the fix.

**Cost:** One more assignment for each peer of a restarted writer.

**Later:** [one placement function](../one-placement-function.md) closed what this entry leaves open.
