# `run next` timed out on processes that kept their `transition_timeout_s`

**Found by:** an independent model tester of the clients.

**Symptom:** Three required processes took 3 s per transition, with `transition_timeout_s=4`. After `run next`, the new
run listed "no answer within 14 s", and the remaining processes got `start` without regard to `order`.

**Cause:** `TransitionPlan` times each stage. The run reconciler has an overall timeout besides, which allowed one
transition per `order`, or two with run types. A rollover is two to four, and parameter overrides need a `scrap` and a
`configure` without any run type.

**Fix:** The overall timeout depends on the target: five transitions for a running or paused one, and two for a
configure. A stop keeps its limit. The API waits for five. The run that a rollover stops closes after one transition's
timeout, so failures are recorded when they are reported, and not at the end of the last stage.

**Test:** `tests/cluster/processes/test_rollover_order.py`.

**Cost:** A command whose controller is down waits longer before it reports that, if processes are declared. A hung
process still fails after its own `transition_timeout_s`.
