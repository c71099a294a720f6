# After a rollback, a lender could fill room that it had lent

**Found by:** reading, when loans were designed (`cell-loans.md`). The simulation confirmed that the loan is forgotten.

**Symptom:** While the borrower has no controller, its writers go on saving under their old leases. The lender counted their room
as free.

**Cause:** Only `live/loans` recorded the shares, and the older store lacked it.

**Fix:** A readout process reports which slots of other cells it owns. While such a cell still has its order to recover, the
lender writes those shares back, and stops using them before it places its own slots. A process that reports later gets its share
then, and the lender's surplus owners leave it.

**Test:** `tests/simulation/test_lent_capacity.py`

**Cost:** One field in `ReportProgress`.
