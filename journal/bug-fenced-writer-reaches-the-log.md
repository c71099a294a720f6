# Data of retired epochs was committed inside a pause

**Found by** an independent model tester of the data path.

**Symptom.** A rack is partitioned, its writers are replaced, and the run is paused. 30 to 73 slot-seconds that the old writers appended to their own rack's nodes were later copied, committed and archived.

**Cause.** A lease is dropped once no copyset can accept it, so one rack may never get its fence. A later fence found that rack's data, and the log adopted it without regard to its epoch.

**Fix.** A cut-off node cannot learn of the fence, so the decision now ignores ticks of epochs whose leases have been dropped. All that those saved is in the log already.

Filtering by the stored epoch alone would lose data: a node acknowledges a tick that it holds without writing it again, so a valid writer's saved tick can carry a dropped epoch.
A node therefore remembers what it has admitted from each epoch, and its answer lists that. Nothing is ignored while logs are rebuilt.

A restart erases that list, and the first fix then ignored nothing on the node. But a tick that a listed lease saved is on the rest of its copyset too, and the lease is not fenced
before those nodes have answered. So a restarted node's ticks are now kept only if a whole copyset of that lease has restarted, has damage or is declared lost.

In that case, as after a blackout, the answers are the same for a stale append and for an acknowledged tick whose other copy was wiped, which F1 must keep. The schedule then
decides: a dropped epoch's tick is kept if a window requests it, and is otherwise ignored. A listed lease saves an unrequested tick only before a stop reaches it, and such a tick
is still found under that lease's epoch unless its other copies are gone too.

**Still open.** After such a restart, a dropped epoch's ticks are still adopted inside a window, and anywhere in the stream that dumps use: an alert reaches the writers without etcd and can be recorded
after any delay, so nothing proves that a tick of that stream was not requested. A pause is therefore affected only in a raw run, or for a slot with one stream. The bytes are
correct. Two ways to tell the cases apart on disk were examined and not built. Storing a duplicate again under its new epoch fails, because a stale append can then replace the valid one. Records of admissions need a new
log format and a sync for each duplicate, and boots of earlier releases have none.

**Test.** `tests/simulation/test_missed_fence.py` and `tests/unit/log/test_dropped_epochs.py`. In the tester's case, the cut-off nodes took 3,823 such fragments, and none was archived.

**Cost.** One field in a fence's answer, and one update of a range per append. Speed was not measured.
