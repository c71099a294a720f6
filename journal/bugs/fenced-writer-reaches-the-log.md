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

That left the stream that dumps use, because an alert reaches the writers without etcd, so nothing proves that one of its ticks was not requested. Only the disk can tell the two cases apart.
Storing a duplicate again under its new epoch fails, because a stale append can then replace the valid one. So admissions are now durable, in log format 3:

- A node that skips a chunk which it holds from another epoch syncs an admission record before it answers.
- A chunk that replaces a copy of another epoch leaves an admission of that epoch in the index. A restart derives it again from the two chunks.
- Checkpoints repeat the untrimmed admissions, so they outlive their files.

A restarted node's answer is then as exact as any other, and a dropped epoch's ticks are ignored whatever has restarted. An admission is lost only with a disk's content, which F1 counts.
The rules of the two previous paragraphs remain for leases of 0.3.0 and earlier, whose nodes stored no admissions. Those are listed only until the first fence after the upgrade.

**Test.** `tests/simulation/test_missed_fence.py` and `tests/unit/log/test_dropped_epochs.py`. In the tester's case, the cut-off nodes took 3,823 such fragments, and none was archived.

**Cost.** One field in a fence's answer. A duplicate from another epoch now waits for a sync, and a full node can refuse it. Earlier releases refuse log files of version 3.
Files of version 2 and their indexes are read in place. Speed was not measured, and the case with a whole copyset's restart ran only on virtual time.
