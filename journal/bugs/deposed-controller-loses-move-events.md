# A deposed or killed controller lost its latest events

**Found by:** the changelog, which listed it as a known fault.

**Symptom:** Slots changed owner, and no event said so.

**Cause:** A controller wrote an event after it had learned that its change was applied. Moves also waited 0.25 s, so that those with one
cause shared an event. Handing them to the outbox at the end of the term helped only a controller that lived on, and a commit with an unknown
outcome needed a mechanism of its own.

**Fix:** An event is a key in the transaction of its change, so etcd has both or neither. Changes that are committed in batches give their
batch a part of an event, and the parts of one batch are merged when it is sent. The delay, the flush and the list of unconfirmed moves are gone.
`failover` and `copies_repaired` summarize observations that no transaction stores, so they still go through the outbox. Each commit that they summarize
also stores a pending event, which the summary deletes and the next term otherwise logs. Copies that no commit has listed yet can still lack an event, and
a controller that is deposed but lives on can cause a second one.

**Test:** The cases with a kill in `tests/simulation/test_lost_move_events.py` and `test_control_plane_history.py`, which were expected failures.

**Cost:** A rack's moves have one event for each commit and cause, and so more than before. The actor of `capacity_borrowed` is now the
controller that lent.
