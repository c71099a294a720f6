# A second `run next` during a rollover timed out a process

**Found by:** an independent model tester of the late fixes.

**Symptom:** A process took 3 s per transition, with `transition_timeout_s=4`. A `run next` during its `start` made two
runs list it as failed, and the upstream process got `start` before it had finished its own.

**Cause:** The process still reported `configured`, so the new `TransitionPlan` began to time the `start` stage. After the
previous run's `start` and a `stop`, that stage returned with its expired start time.

**Fix:** While a plan waits for a stage, it discards the start times of all later stages.

**Test:** `tests/unit/controller/test_transition_plan.py`.

**Cost:** None. The agent's timeout for each transition and the run reconciler's overall timeout still apply.
