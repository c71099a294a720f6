# `verify` reported returned ticks as both stored and lost

**Symptom.** In 1 of 12 repeats of `test_returned_file_cancels_the_loss_of_a_run_that_was_open_in_the_recovery`, `verify` failed with "both stored and listed as cause_unknown", between the returns of two archive files.

**Cause.** A returned file is first catalogued with its `restored_ranges`, so that readers prefer it, and only then does its loss leave the index. `verify` also takes its copy of the index before it reads. So it could compare
the new data with the old index. The existing guard covered only a recovery in progress and losses without a file.

**Fix.** Fragments in the archive always disprove a loss, and the run controller always cancels it. So if all of a verification's violations are of that kind, it answers with status 503 and names the first. It never reports success for
them, and any other violation is reported as before. One transaction for both steps would not do: a file can disprove more losses than fit in one, and the copy of the index would still be older than the reads.

**Test.** `test_returned_fragments_whose_loss_is_still_indexed_are_no_violation` in `unit/api/test_verify_in_recovery.py`.

**One repeat had not ended after 100 s.** That did not recur in 32 repeats, and then once in 8. The log showed both old files replaced, and the test waiting for the disks to have only listed files. The directories were not kept, so the cause is
inferred from the code. The power loss can leave a `.writing` file, which the test hides with the others. An archiver handled such a file only at its start, so one that returned later was neither adopted nor deleted. That leaked its space until the next
start, and hid a complete staged copy. The periodic listing now treats it as a start does. `test_staged_file_that_returns_after_the_start_is_adopted_or_deleted` fails without that.

The test itself once counted 2,400 fragments fewer than a later download had, because a second file had returned meanwhile. It now requires the difference to equal the losses that were cancelled.
