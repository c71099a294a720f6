# A second `run next` during a rollover timed out a process

**Found by:** an independent model tester of the late fixes.

**Symptom:** A process took 3 s per transition, with `transition_timeout_s=4`. A `run next` during its `start` made two
runs list it as failed, and the upstream process got `start` before it had finished its own.

**Cause:** The process still reported `configured`, so the new `TransitionPlan` began to time the `start` stage. After the
previous run's `start` and a `stop`, that stage returned with its expired start time.

**Fix:** While a plan waits for a stage, it discards the start times of all later stages.

A tester of that fix found two more cases. A faster process of the same `order` opened the `stop` stage, whose time had nearly
expired when the slow one reached it. And `run stop` took the starting process for stopped, so it stopped a downstream one first.
A replica's status now has `next_run_state`, the state after its transition in flight. If the plan does not need that transition, it
waits for it in a stage before all others. A command in the milliseconds before the agent's report still does not see it,
and neither does one for a process that 0.3.0 launched.

**Test:** `tests/unit/controller/test_transition_plan.py`.

**Cost:** One more process report for each transition. The run reconciler's overall timeout of a `stop`, `configure` or `scrap`
allows for one more transition.

**The last case is since fixed.** The reconciler derives the transition in flight from the target that it has sent, until the agent reports one. It needs no new message or timer. The test is `tests/unit/controller/test_sent_transitions.py`.
