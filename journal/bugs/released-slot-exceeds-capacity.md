# A server saved one slot more than its capacity when a lease ended

**Found by** running a simulation test with other values of `SEED_OFFSET`.

**Symptom.** After a rack's return on saturated links, a server with a `slot_capacity` of 3 had claims in 4 slots for 50 ms. Nothing was lost.

**Cause.** A helper forgot a slot as soon as its assignment omitted it, although an append was in flight, and gave the capacity to another slot.

**Fix.** It keeps the slot until its claims are saved, for at most the 1 s that applies to a leading writer.

**Test.** The second case of `test_slots_that_a_server_gives_up_count_against_its_capacity_until_their_claims_are_saved` in `tests/simulation/test_sharing.py`.

**Cost.** Help for another slot can start up to 1 s later.
