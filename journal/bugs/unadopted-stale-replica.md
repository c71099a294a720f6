# A replica whose monitor stalled at the agent's start kept running beside its replacement

**Found by:** an independent model tester of process supervision.

**Symptom:** Both epochs ran 25 s after a 10 s pause, while health was `healthy`.

**Cause:** The agent gave up on a monitor after 5 s, and never asked again.

**Fix:** The query goes on in the background. A process that has not been declared by the time of its answer is stopped.

**Test:** `test_removed_replica_whose_monitor_missed_the_adoption_is_stopped`.

**Cost:** None.
