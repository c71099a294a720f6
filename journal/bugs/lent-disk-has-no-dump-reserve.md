# A lent disk reserved nothing for its borrower's dumps

**Found by** reading, as a limit of [loans](../cell-loans.md). A [permanent loan](cell-keeps-copies-in-one-row.md) made it an ordinary case.

**Symptom.** The borrower's part of a dump could use up the lender's reserve. No such loss was reproduced.

**Cause.** The reserve followed only the slots of the node's own cell.

**Fix.** A lent node adds the share that it would have as one of the borrower's nodes. Space that runs had filled before the loan is freed only by archiving.

**Test.** `test_lent_disks_reserve_space_for_the_dumps_of_both_cells` in `tests/simulation/test_power_rows.py`.

**Cost.** A lender has less space for runs during a loan.
