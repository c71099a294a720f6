# A follower stayed with an API server that could not reach a controller

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** With one link cut between its API server and the active controller, `follow_slot` stopped at a pause until the link returned. `follow_slots` did not get that gap record. Two other API servers had it.

**Cause:** Gap records come from the controller. The server answered 200 with the readable part, which for `follow_slot` was nothing, and only [a failed read](follower-stays-on-cut-off-server.md) sent the client on.

**Fix:** A reply also has `Runctl-Try-Next` if a requested range needed a controller that did not answer. Both endpoints for followers send it.

**Test:** `test_followers_leave_an_api_server_that_cannot_reach_the_controllers` in `tests/cluster/processes/test_replica_clients.py`.

**Cost:** `follow_slot` waits for 5 s before it moves. While all controllers are down, a follower that lacks a gap record changes its server with each request.
