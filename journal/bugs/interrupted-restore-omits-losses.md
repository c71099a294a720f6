# An interrupted restore listed runs without their losses

**Found by** following a model reviewer's note that interrupted restores had not been tried.

**Symptom.** Between two pages of a restore, and for good if the client was killed there, a run or dump with lost data had no loss.

**Cause.** The pages were in key order, in which the runs and dumps precede the loss index.

**Fix.** The client sends runs and dumps last. An older client still has the old order.

**Test.** `test_interrupted_restore_lists_no_run_without_its_losses` in `tests/unit/api/test_restored_history.py`.

**Cost.** None.
