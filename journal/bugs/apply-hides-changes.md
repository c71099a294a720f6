# `apply` said "No changes" for a real change

**Found by:** an independent model tester of process supervision.

**Symptom:** A file with reordered partitions and a parameter changed from `0` to `false` was stored without effect,
even under another operator's lock. The next `apply` made both changes without listing them.

**Cause:** The comparison ignored order and used `==`. An equivalent file was stored before the lock was checked.

**Fix:** Parameters are compared as JSON, also where a partition decides whether it must configure again. A change of
the default run type, or of the partition that a process follows, is listed. Replacing the stored text needs every
control lock.

Listing alone left the tester's case failing, because the required process still left its run. Such a reordering is now
refused during the run, which stops that case at its first `apply`.

**Test:** `tests/unit/api/test_hidden_changes.py`, and the refusal in `tests/unit/runs/test_spec_change.py`.

**Cost:** A parameter that changes from `1` to `1.0` now causes a configure.
