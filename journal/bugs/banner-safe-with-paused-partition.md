# The banner said "Data is safe" while one of two partitions was paused

**Found by:** an independent model tester of the clients.

**Symptom:** 12 of 24 slots were not being saved under a green banner.

**Cause:** One running partition sufficed for that headline.

**Fix:** The headline counts the running partitions unless all run or a dump is open.

**Test:** `test_headline_does_not_call_the_data_safe_while_one_partition_is_not_recording` in `tests/console/test_overview.py`.

**Cost:** None.
