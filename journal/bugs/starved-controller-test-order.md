# The test of starved controllers depended on the order of events

**Found by:** an independent model reviewer of the tests.

**Symptom:** `test_fault_of_the_controllers_is_not_shown_as_one_of_servers_or_slots[starve_controllers]` failed with 7 of 40 values of
`SEED_OFFSET`, always because no reply had the state `unknown`.

**Cause:** The test was wrong. Its client gave up after 2 s, and a starved controller needs longer for nearly every reply. The failing
runs got no reply during the fault, and so checked nothing. No reply was false.

**Fix:** The test also asks each run controller directly, and waits for up to 30 s. Its assertions, fault and seeds are unchanged, and
it checks more replies than before.

**Test:** The same test, which passes with all 40 offsets.

**Cost:** None.
