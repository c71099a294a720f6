# A cell in one power row kept both copies there

**Found by** an independent model tester of cells.

**Symptom.** One hall is a single power row and a cell of its own. All its 376 slots had both copies there, with health `healthy`, although four other rows had storage.

**Cause.** A cell borrowed storage only for a lack of racks.

**Fix.** It also borrows while it can write to fewer than `replica_count` rows and the cluster has storage in a row in which the cell has none. Dividing the cluster by rows
was rejected, because existing cells are never divided again.

**Test.** `test_cell_in_one_row_borrows_storage_in_another` in `tests/simulation/test_power_rows.py`. In the tester's case no slot is in one row, and `verify` passes after the row's loss.

**Cost.** Such a cell has a permanent loan, and sends one copy to the lender's disks. Speed was not measured.
