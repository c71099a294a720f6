# A dead-time interval named only some of the failed slots

**Found by:** an independent model tester of the console.

**Symptom:** A row named 9 of the 12 slots that were down.

**Cause:** A segment kept the subject of its first finding. Slots that were detected a moment later, those of other cells, and
further replicas were dropped.

**Fix:** Concurrent findings and consecutive segments of one cause merge their subjects. A loss names only the slots that lost
ticks in its range. The text stays bounded: a long list of slots becomes a count, and names end with "and others".

**Test:** `test_dead_interval_names_everything_that_was_at_fault_during_it` in `tests/unit/runs/test_live_time.py`.

**Cost:** A subject can have several parts, separated by semicolons.
