# A slow link to one front-end withheld a live follower's data of all others

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** One front-end's link carried slightly less than its reduced streams. A live follower then got the slots of a healthy front-end only every several seconds, so an alert would have been late. With the link cut, it got them at once.

**Cause:** A batch waited until every front-end had been read up to the present. Each read of the slow one fell further behind, but was just quick enough for its timeout.

**Fix:** Once one front-end has been read, the others get further requests for only 0.2 s. The time counts from then, so an API server that is slow for all front-ends still builds large batches, and catches up.

**Test:** `test_slow_frontend_delays_the_slots_of_another_by_one_read` in `tests/simulation/test_follower_faults.py`.

**Cost:** A large backlog on one front-end takes more batches.
