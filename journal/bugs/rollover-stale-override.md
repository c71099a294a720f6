# A rollover started runs with parameters that their type refuses

**Found by:** an independent model tester of run control.

**Symptom:** After an `apply` had renamed a parameter that the open run overrode, every rollover started a run with the
undeclared key.

**Cause:** `apply` checked the overrides of queued runs, but not those of the open run, which a rollover and `run next`
repeat.

**Fix:** `apply` checks the open runs too, so the tester's `apply` is now refused.

**Test:** `test_run_type_must_keep_accepting_the_overrides_of_the_open_run` in `tests/unit/runs/test_spec_change.py`.

**Cost:** Such an `apply` must wait until the run is stopped.
