# A hung process was never restarted if its agent restarted first

**Found by:** an independent model tester of process supervision.

**Symptom:** It stayed `starting`, and runs were refused. A healthy replica also counted as absent for a moment after each restart of
its agent.

**Cause:** Only the agent knew that the process had been ready, and the liveness check starts after that.

**Fix:** The monitor keeps the readiness verdict, and an adopting agent continues from it.

**Test:** `test_process_that_hangs_while_its_agent_restarts_is_restarted`.

**Cost:** One more message between agent and monitor.
