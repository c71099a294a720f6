# A full standby left a slot unsaved for 3 s

**Found by:** a model's review of tests that had become weaker. Commit 99e6eda doubled `slot_capacity` in one case of
`test_standby_avoids_a_node_that_it_cannot_reach`.

**Symptom:** With the original capacity, the peak unsaved age was 3.05 s, against the test's limit of 0.6 s. Nothing was lost.

**Cause:** The cut link also hides a working owner from the standby, which used its last room for that slot. It could not tell that slot
from the one whose owner then lost power, and so took turns.

**Fix:** The controller's answer to each report names the slots whose owners it hears saving. The standby gives those its room last, and
remembers them while the control plane is down. If the link is cut only during such an outage, it still takes turns.

**Test:** `preferred_without_room` in `tests/simulation/test_sharing.py`.

**Cost:** One field in the answer. If such an owner then fails without a control plane, its slot waits for room, or for low headroom.
