# A stop landed inside a dump whose alert only an unreachable agent held

**Since then,** a stop names the agents that it could not ask: see [alert-batches.md](../alert-batches.md).

**Found by:** an independent model tester of the request record, who reproduced a known fault.

**Symptom:** One server was cut off from the control plane and the other agents, and its writer confirmed an alert. `run
stop` then took effect 12.9 s before the end of the window.

**Cause:** A command asked only the agents of readout servers for unrecorded alerts, and the one that held it could not
answer.

**Fix:** A writer confirms an alert only through storage nodes in `replica_count` racks, and those now pass it to their
own agents. Commands and the controller ask the agents of storage servers too. A stop can still miss an alert if the
agents of all those servers are unreachable together. No fix keeps all promises: an alert needs no quorum, a stop always
finishes, and the side that stops cannot tell a silent side that has accepted an alert from one that has not. Deferring every such stop
by one dump's duration would not do either, because the silent side can accept a further alert. The dump is still complete and the run
still ends at one tick on every slot, because their windows are independent.

**Test:** `test_stop_waits_for_an_alert_whose_writer_and_agent_are_unreachable` in
`tests/simulation/test_unrecorded_alerts.py`. `test_stop_that_misses_an_alert_leaves_the_dump_complete_and_the_run_whole` covers
the remaining order, and its variant that expects a deferral is an expected failure.

**Cost:** Commands also query servers that have only storage. While an agent is unreachable, a command that a dump can
defer waits 0.35 s for that forwarding, and asks again. Neither was measured.
