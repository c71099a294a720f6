# A cell whose disks stalled borrowed none

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** Three of a cell's four disks took 45 s per sync. The cell lost data beside the other cells' working disks.

**Cause.** A disk counted as writable whatever its latency, so the cell requested no storage.

**Fix.** For loans, a disk whose syncs have taken over 0.5 s for three reports does not count, neither in the borrower nor, [unless the borrower has none](slow-disks-are-not-lent.md), in the lender.

**Test.** `test_cell_whose_disks_stall_borrows_storage` in `tests/simulation/test_slow_disks.py`.

**Cost.** None while disks work.
