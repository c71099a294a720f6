# Two failing standbys replaced each other at every commit

**Found by:** a model developer, because a new simulation test of loans was slow.

**Symptom:** With two servers cut off from the front-end and no other room for a standby, one slot used 652 epochs in 8 s.

**Cause:** A replaced writer kept its expired timeout while its lease was outgoing. Chosen as the standby again, it was evicted at
once.

**Fix:** Only writers with a role are timed, so such standbys alternate once in each eviction timeout.

**Test:** `tests/simulation/test_loan_forecasts.py::test_standbys_that_cannot_save_do_not_replace_each_other_at_every_commit`

**Cost:** None.
