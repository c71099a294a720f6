# Recovery applied the control servers' old bundle

**Found by** an independent model tester of the operator's tools.

**Symptom.** Storage servers were added after the installation, and the three control servers then lost their disks. The recovery
gave the first day's file a new generation, and recorded 1,250 of 10,000 saved fragments as `ring_overrun`.

**Cause.** The run controller saw from the marks that its spec was outdated, but had no way to get the newer one. The cells then
fenced only the old spec's storage nodes.

**Fix.** The recovery asks every agent for its cached spec (`GetCachedSpec`), and writes the newest with its own generation. A run
controller also asks an agent that it does not know, if that registers with a newer generation, so the fix does not depend on any
server of the first day. While the seen generation is missing, the recovery waits for every reachable agent and for a majority.
After that it takes the generation for one that was lost before any agent had it, and goes on with the newest spec that it found.

**Test.** `tests/simulation/test_wiped_store.py::test_controllers_with_an_old_bundle_recover_the_spec_of_the_agents`.

**Cost.** One new daemon request, and one round trip to each agent per recovery (not measured).
