# `storage_copy_failed` stayed raised for a copy that was no longer needed

**Found by:** `tests/cluster/console/test_control_plane_faults.py`, in one CI run.

**Symptom:** After a 3 s partition of the control plane, health stayed `at_risk` for over 25 s, with `storage_copy_failed` on three slots whose data was safe.

**Cause:** During the partition, a fence found data on the only node that it reached, and the controller began a copy. When the network returned, the copy
failed with a reset connection. Only a decision on the slot clears a copy's failure. If the other nodes' answers had settled the slot a moment earlier,
none followed until the periodic commit, up to 60 s later. That order of events is inferred from the log, which has no line for a decision.

**Fix:** A slot with a failed copy needs a decision, and the failure queues one. It repeats the fence if the data still needs a copy, and else forgets the failure.
The failure of a removed slot is forgotten too.

**Test:** `test_a_copy_that_fails_after_it_became_unnecessary_raises_no_alarm` in `tests/simulation/test_declared_nodes.py`, which fails without the fix.

**Cost:** One more decision per failed copy.
