# One excluded, unreadable slot made a required trigger "behind"

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** With a corrupt slot excluded, `run start` was refused because the trigger had "not processed 10 s of data".

**Cause:** A live follower's lag ignored only faults of a whole front-end.

**Fix:** It also ignores excluded slots, and slots whose writers report a fault that blocks reading. Live time and rollouts use the
same figure. A hung follower still shows by its missing checkpoints.

**Test:** `test_excluded_slot_does_not_make_the_trigger_behind` and
`test_only_a_fault_that_blocks_reading_explains_the_lag_of_its_slot`.

**Cost:** None.
