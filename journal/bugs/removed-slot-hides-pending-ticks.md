# Removing a slot hid the loss of its pending ticks

**Found by:** an independent model tester of the core.

**Symptom:** After a blackout, a slot had 10 s of undecided ticks below later saved ones. `apply` removed it, and the
range became `not_requested`.

**Cause:** `apply` compared only the highest saved tick with what was requested. Everything after it assumes that a
removed slot has nothing pending.

**Fix:** `apply` uses the same accounting as `get gaps`, and refuses while a requested range of the slot is `pending` or
`unknown`.

**Test:** `tests/unit/api/test_slot_removal.py`.

**Cost:** The removal waits until the storage returns or is declared lost.
