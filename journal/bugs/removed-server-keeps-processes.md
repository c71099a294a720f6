# A server that was removed while unreachable kept its processes

**Found by:** an independent model tester of process supervision.

**Symptom:** after the server returned, its stale replica ran beside the replacement, and its daemons kept running, with no alarm.

**Cause:** the removal was sent once, on the dead connection. Later registrations were closed without an answer.

**Fix:** the active run controller answers each registration of a former member's agent with an empty assignment and the spec's version. It does not do so during a recovery,
or if the agent knows a newer generation or term, because the controller's own spec may then be the stale one. An agent that knows no current controller's address
cannot be told.

**Test:** `test_server_that_was_removed_while_unreachable_stops_its_processes_and_can_return` in `tests/cluster/processes/test_failed_servers.py`.

**Cost:** a removed server that is added again joins up to 2 s later.

**Later.** An agent without a controller now takes the spec from other agents, so any remaining server that it knows can tell it. On `small`, with every controller paused,
the returning server's processes ended within 1.8 s, in one trial. `tests/unit/agent/test_spec_gossip.py` checks that it adopts that spec.
