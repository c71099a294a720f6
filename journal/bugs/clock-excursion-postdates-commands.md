# After a corrected clock error, runs started an hour in the future

**Found by:** an independent model tester of the core.

**Symptom:** An operator included a module while all front-ends were an hour ahead. After the correction, health was
`healthy`, a new run captured nothing, and a `complete` dump lacked that module as `excluded`.

**Cause:** No transition may precede the previous one, so one command during the error moved all later ones into the
future. The exclusion also ended there. Health noticed only saved ticks in the future, and there were none.

**Fix:** When the latest transition is over 3 s ahead of the confirmed clock, the controller or the next command moves
it, and the bounds of exclusions, to the present. That covers `exclude`, `include`, `cancel-drill` and `apply`. Nothing
moves while a run or a future dump requests later ticks, because they may be saved; `slots_ahead_of_clock` reports that
case.

**Test:** `tests/unit/runs/test_clock_correction.py`.

**Cost:** `last_tick` in the control record can now decrease. No format changes.
