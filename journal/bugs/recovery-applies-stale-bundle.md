# Recovery applied the control servers' old bundle

**Found by** an independent model tester of the operator's tools.

**Symptom.** Storage servers were added after the installation, and the three control servers then lost their disks. The recovery
gave the first day's file a new generation, and recorded 1,250 of 10,000 saved fragments as `ring_overrun`.

**Cause.** The run controller saw from the marks that its spec was outdated, but had no way to get the newer one. The cells then
fenced only the old spec's storage nodes.

**Fix.** The recovery asks every agent for its cached spec (`GetCachedSpec`), and writes the newest with its own generation. A run
controller also asks an agent that it does not know, if that registers with a newer generation, so the fix does not depend on any
server of the first day.

**The remainder.** While the seen generation was missing, the first fix waited only for a majority of the agents, and then replaced
a generation that the others had. Silence is no evidence, so the recovery now waits for every agent. `store recover` ends the wait,
as it does that of a cold start. If nobody has seen any generation, the bundle's spec gets generation 1 instead of 2, so that a
returning agent's generation 2 still replaces it.

| Rejected | Why |
|---|---|
| Adopt the newer spec when its holder returns | Until then the cells would fence too few storage nodes, and commit gaps over saved data. |
| Let a majority of agents sync a spec before it is committed | `apply` would fail when it is most needed, with half of the servers down, and a recovery could pick a proposal that was refused. |

The real test also showed that the remedy for this wait never reached `status`: the cells' condition with the same key replaced it.
It is now `configuration_missing`.

**Test.** `tests/simulation/test_wiped_store.py::test_controllers_with_an_old_bundle_recover_the_spec_of_the_agents`, and
`test_minority_spec.py` in `tests/simulation` and `tests/cluster/store`.

**Without the fix.** Both cases of `tests/cluster/store/test_minority_spec.py` fail if the recovery does not wait for a minority of silent agents.

**Cost.** One new daemon request, and one round trip to each agent per recovery (not measured). If a generation has been seen, no
running agent has it, and a server is down, the recovery waits for that server or for an operator. After a blackout nothing is captured meanwhile.
