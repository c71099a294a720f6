# A move that etcd did not confirm had no event

**Found by:** an independent model tester of the request record.

**Symptom:** A slot had a new owner, and the event log had no `slots_moved`.

**Cause:** The event was recorded only when the commit was confirmed.

**Fix:** The controller remembers a change of owner whose outcome is unknown, and records it when the slot's record
shows it. A controller that is killed just after a commit still loses the event; that needs the event in the same
transaction.

**Test:** `tests/simulation/test_lost_move_events.py`, which has an expected failure for the killed controller.

**Cost:** None.
