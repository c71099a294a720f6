# An owner that was cut off kept its slot for longer while its standby caught up

**Found by:** `tests/cluster/test_grey_failures.py`, on a busy machine.

**Symptom:** A server was cut off from the front-ends in a dump. One of its slots had not moved 5 s later. No data was lost.

**Cause:** The eviction timeout ran only while another writer kept up. The standby of that busy slot first had a backlog of the look-back to save.

**Fix:** The timeout also runs while the owner reports a fault of its own and another writer saves with a backlog. The move still waits until that writer keeps up.

**Test:** `test_time_in_which_the_standby_catches_up_counts_against_an_owner_that_is_cut_off` in `tests/unit/controller/test_eviction.py`.

**Cost:** None.
