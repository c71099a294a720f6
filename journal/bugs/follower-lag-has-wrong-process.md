# Each follower's lag was attributed to the process whose name sorts last

**Found by:** an independent model reviewer of the source.

**Symptom:** With two following processes, a hung required trigger was `healthy`, or a hung optional follower refused runs.

**Cause:** `FollowerMonitor` read a variable that was left over from an earlier loop.

**Fix:** It keeps each replica's process name beside its checkpoint.

**Test:** `test_lag_is_attributed_to_its_own_process`.

**Cost:** None.
