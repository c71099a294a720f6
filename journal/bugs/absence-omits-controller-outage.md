# A run's absences omitted the time in which the run controllers were down

**Found by:** an independent model tester of the clients.

**Symptom:** A required replica's server lost power while the run controllers were paused. No copy ran for 18.4 s, and the run's record listed 3.2 s.

**Cause:** The last heartbeat was dated by the controller's own clock, which omits its stalls and starts anew in a new process.

**Fix:** The clock remembers its stalls, and the absence includes them. For an agent that a new process never hears, the absence begins at the last tick of the previous term.

**Test:** `test_an_absence_includes_the_outage_of_the_controllers` in `tests/cluster/processes/test_records.py`.

**Cost:** Such an absence covers the whole outage, even if the server failed late in it. Its cause says that the state was unknown.
