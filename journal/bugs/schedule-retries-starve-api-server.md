# Retries to hundreds of silent agents starved an API server

**Found by:** `tests/console/test_lists.py`, on a busy machine.

**Symptom:** With 960 agents that did not answer, a list of runs got no reply for 30 s.

**Cause:** Each API server repeated the schedule to each silent agent four times a second, without end. In a profile of that test, this took about 40% of the samples.

**Fix:** Beyond 120 silent agents, the interval grows with their number. Alerts are repeated as before.

**Test:** `tests/unit/api/test_schedule_retries.py`.

**Cost:** Without a controller, one of 1,000 silent agents can get the schedule 2 s after its return instead of 0.25 s.
