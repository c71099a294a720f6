# A slot that returned in another partition left its run with ticks that nobody captured

**Found by:** an independent model tester of run control.

**Symptom:** During a run, a slot was removed and then added to a module of another partition. The run requested it
again, no writer captured it, and the run never settled.

**Cause:** A record selects slots by the module that they had, and a window by the module that they have. `apply`
refused a move during a run only if both configurations had the slot.

**Fix:** `apply` also refuses to add a slot whose module or partition differs from what an unsettled record has seen.
That includes a run of the new partition that began before the removal, which would request ticks from before it. The
tester's second `apply` is now refused.

**Test:** The two `cannot_return_in_another_partition` tests in `tests/unit/runs/test_spec_change.py`.

**Cost:** Such an `apply` must wait for the end of the run.
