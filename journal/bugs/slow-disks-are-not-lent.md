# Slow disks were not lent to a cell that had none

**Found by:** an independent model tester of the fixes to capture.

**Symptom:** One cell's disks took 0.8 s per sync and saved all its data. Another cell's disks failed. It got no loan, and lost 239 slot-seconds of a dump. Also, a cell whose disks were too slow only for a dump returned its loan every 20 s of that dump, and stalled for 5 s each time.

**Cause:** [An earlier fix](stalled-disks-prevent-loan.md) left slow disks out on both sides of a loan. And a disk with a low throughput is fast again as soon as a loan relieves it.

**Fix:** A cell that lacks racks even with its own slow disks says so, and then gets a lender's slow ones too. Cells whose disks are all slow therefore still lend each other nothing. No storage loan is returned in a dump.

**Test:** `test_slow_disks_are_lent_to_a_cell_whose_disks_have_failed` and `test_storage_loan_is_kept_until_the_dump_has_ended` in `tests/simulation/test_slow_disks.py`.

**Cost:** The stored field `accepts_slow_disks`. A loan lasts until the dump's end.

**After the dump.** The tester's script still counted one return. It came 4 s after the dump had ended, as designed. But the slots then stalled, and the cell borrowed again
4 s later. A return starts the copying of the dump to the cell's own disks, which is the likely cause at 450 kB/s; it was not traced. A loan that is needed again
within a minute is now kept four times as long as the previous one, up to 192 s. The first return still happens, because an idle disk does not show its throughput.
The test is `test_storage_loan_that_is_needed_again_after_each_return_is_kept_longer`.
