# A large loan took several rounds

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** After all 8 servers of a cell lost power, its last slots got an owner after 10 to 11 s. In the simulation, 18 slots
with uneven rates needed two or three loans.

**Cause:** Each share had exactly the rates of the slots that the lender had placed on it, even on a server without a bandwidth
limit. The borrower placed them differently, so fast slots did not fit, and unused room had to be returned and lent again.

**Fix:** A share of a server without a limit has none either. On other servers, the lender adds spare bandwidth, up to the rate of
the fastest requested slot. A lender with hardly any spare bandwidth can still need several rounds.

**Test:** `tests/simulation/test_loan_forecasts.py::test_slots_with_uneven_rates_fit_their_first_loan`

**Cost:** The lender lacks the added bandwidth until it has been unused for 3 s.

## Related faults that remain

- After a row's loss, five full disks and controller faults, one dump lost 19 slot-s as `storage_full` beside the lender's empty disks. One
  trial on `two-cells` without the controller faults lost nothing, although `slots_storage_full` lasted for 5 s after the loan. The cause
  is not established.
