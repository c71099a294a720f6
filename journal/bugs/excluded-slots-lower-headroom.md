# Excluded slots kept the ring headroom at or below zero

**Found by:** an independent model tester of the console.

**Symptom:** The headroom stayed negative after the failed slots were excluded. In the simulation it stayed at 0 for slots without
an owner, and recovered for slots whose front-end was down.

**Cause:** The cell's controller kept the last report of a slot that had no writer, and lowered its headroom by the report's age.

**Fix:** `estimate_lag` leaves out excluded slots, which have nothing to save. Those that are kept in dumps count while the
schedule has a dump. Status, samples and each slot's figures all use it.

**Test:** `tests/simulation/test_excluded_headroom.py`.

**Cost:** Not measured. Without exclusions, nothing is added.
