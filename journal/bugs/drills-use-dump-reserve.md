# Drills used up the dump reserve, so a real dump was lost

**Found by:** an independent model tester of the core.

**Symptom:** Storage was at its dump reserve, and archiving was down. Three drills were saved there, and the real dump that followed lost all 144 slot-seconds as `storage_full`.

**Cause:** A window did not say whether it was a drill's, so writers sent a drill's data with `Priority.DUMP`.

**Fix:** A window has `is_drill`, and only the other dump windows give `Priority.DUMP`. A drill never merges with a real dump, so a tick that both request has the real window's priority. A new schedule also raises the priority of the batches that are already queued. A stored window without the field keeps a dump's priority.

Refusing a drill while storage is full would not have been enough: a drill can fill the disks by itself, and single nodes reach their reserve before the others.

**Test:** `tests/simulation/test_drill_reserve.py`, and `test_real_alert_raises_the_priority_of_ticks_that_are_queued_for_a_drill` in `tests/unit/readout/test_capture.py`.

**Cost:** While storage takes no run data, a drill is lost as `storage_full`. A drill with little ring headroom no longer precedes run data, and it uses no node that is at its reserve, so it can show less margin than a dump would have.
