# `run next` dropped a deferred pause

**Found by:** an independent model tester of the request record.

**Symptom:** A `run pause` during a dump was acknowledged. After a `run next` in the same dump, nothing ever paused.

**Cause:** The pause is a field of the run that the rollover ends.

**Fix:** `run next` is refused while a pause waits, as it is while a stop waits. A timed rollover already waited.

**Test:** `test_next_does_not_drop_a_deferred_pause` in `tests/unit/runs/test_transitions.py`.

**Cost:** The operator must wait for the dump or withdraw the pause.

The promise check's model had the same mistake: it required `run next` to succeed while a pause waited. It now requires
the refusal.
