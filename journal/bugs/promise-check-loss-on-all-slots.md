# The promise check once found a loss on every slot of one run

**Since then,** the suspected cause was reproduced and fixed: see [proposed-windows.md](../proposed-windows.md). The follower's epoch had [another cause](../followers-get-no-guesses.md).

**Found by:** `tests/promise_check/test_small_cluster.py`, in one CI run.

**Symptom:** `check_losses` reported 24 losses outside any outage, the first in the reduced stream of run 6. The cluster has 24 slots. The test kept neither its record nor the full report.

**Cause:** Not established. Operators race while the test pauses the control plane. A start or resume that etcd commits just then, without a reply, never reaches the writers.
The manual allows that after exit code 3, but the check does not. That would give one loss per slot. A loss that began over 2 s before the blackout would too.

Five further trials with three such pauses and a blackout each did not repeat it. In one, on a saturated machine, a follower had epoch 13 for six fragments whose export has 9,
at the moment when all writers were killed, and no trace of a save explains that. A writer that died before it wrote its trace would look the same.

**Fix:** None. The check is unchanged, because a guess is no reason to allow a loss. The test now prints its violations in full.

**Test:** That test shows it only rarely, and is not marked as an expected failure, which would hide any other loss.

**Cost:** None.
