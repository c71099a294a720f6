# A live follower was told that saved ticks were lost

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** After a front-end restart that cost 0.62 s, a follower that was 3 s behind got a `frontend_down` gap of 2.74 s, and never
got the 2.12 s that were saved.

**Cause:** The API server passed on the gap with which a restarted front-end describes its empty ring.

**Fix:** A ring's gap is passed on only where the slot's writers have lost the ticks, or no window requests them. The rest comes from
storage.

**Test:** `test_saved_ticks_that_a_restarted_frontend_lacks_come_from_storage`.

**Cost:** One query to the writers for each batch that has a gap. While no writer answers, the gap waits. Fragments wait at most 50 ms
for it.

**After a change of both writers**, as a later reading showed, the gap was still passed on: a new writer counts its predecessors' ticks as
settled, but has no extents for them. Writers now list their losses, and the controller describes the other settled ticks. The same test covers this.
