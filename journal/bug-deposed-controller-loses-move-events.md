# A deposed controller lost its latest `slots_moved` events

**Found by:** the changelog, which listed it as a known fault.

**Symptom:** Slots changed owner, and no event said so.

**Cause:** Moves wait 0.25 s in the term's work queue, so that those with one cause share an event. The queue ends with the term.

**Fix:** The lease reconciler hands them to the outbox when its term ends. A controller that is killed still loses the events that
it holds. Preventing that needs each event in its decision's transaction, which was not tried.

**Test:** `test_move_is_logged_although_its_controller_stops_at_once` in `tests/simulation/test_control_plane_history.py`. Its
case with a kill is an expected failure.

**Cost:** None.
