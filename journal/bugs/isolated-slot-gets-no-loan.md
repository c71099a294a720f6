# A slot that needed its own process got no loan

**Found by:** an independent model tester, by reading; the simulation confirmed it.

**Symptom:** A slot whose owners kept crashing stayed without an owner, although another cell had an empty process.

**Cause:** The forecast for loans ignored isolation, so the slot seemed to fit beside others in its own cell.

**Fix:** The forecast uses the slot's real constraint, and the request names such slots. A lender gives each an empty process, or nothing, so that
it does not crash the lender's slots.

**Test:** `test_slot_that_needs_its_own_process_borrows_only_an_empty_one` in `tests/simulation/test_loan_forecasts.py`.

**Cost:** The stored field `exclusive_slots`.
