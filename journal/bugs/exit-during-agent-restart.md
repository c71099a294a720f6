# A replica's exit while its agent restarted left no record

**Found by:** an independent model tester of process supervision.

**Symptom:** There was no event or alarm, and `restart_count` stayed 0.

**Cause:** The monitor exited with the process, whether or not an agent had read the exit status.

**Fix:** The monitor keeps a replica's failure until an agent acknowledges it, for up to 30 s. A first attempt kept it only if no
agent was connected, and missed an agent that had just been killed. After about that time the replica is placed anew
anyway.

**Test:** `test_exit_while_the_agent_restarts_is_recorded`.

**Cost:** None.
