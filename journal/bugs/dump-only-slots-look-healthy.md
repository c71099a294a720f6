# A slot that only dumps request had no health

**Found by** an independent model tester of the data path.

**Symptom.** Two slots were excluded with `--keep-in-dumps`, and both servers to which they were cabled lost power. Health returned to `healthy`, and stayed so
while the slots lost a whole dump.

**Cause.** Slot health skipped every excluded slot, so that an exclusion lets runs start.

**Fix.** It skips only slots that dumps exclude too. What would make another slot `degraded`, such as no owner, a dead front-end or a stall, gives the `at_risk`
condition `slots_failing_for_dumps`. That refuses no run.

**Test.** `test_excluded_slot_without_an_owner_is_a_risk_only_if_dumps_request_it` in `tests/simulation/test_relocation.py`.

**Cost.** `--keep-in-dumps` no longer silences the alarms of a faulty slot.
