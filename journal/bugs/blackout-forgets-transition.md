# A blackout with a rollback of the control servers forgot the last transition

**Found by** the seeded simulation ([an older store](../older-store.md#a-stop-just-before-the-blackout)).

**Symptom.** All power fails just after `run stop`, and the disks of etcd and of the controllers go back. The run is open again.

**Cause.** A transition waited only for etcd and the active controller's file. Those usually share a few servers, so one restored image
undoes both. The other agents spread their writes over a second.

**Fix.** Before the commit that finishes a transition, the run controller also asks three agents, in distinct racks and on servers with
neither role, to sync at once. It waits for the first answer, within the same 0.25 s.

**What cannot be fixed.** If every disk that has synced a transition goes back, all disks are exactly as if it had never happened, so no
recovery can tell. More copies only lengthen that list. A holder that returns after the recovery could be waited for, but then one dead
server would stop all capture after a blackout. Both cases stay in the guarantees' last table.

**Test.** `test_stop_survives_a_blackout_that_rolls_back_every_disk_that_had_synced_it` in `tests/simulation/test_rollback_limits.py`. It read
etcd before any run controller had been elected, when the API still answers 503, and now waits for one. The last test of
`tests/cluster/store/test_older_store.py` has the same faults on real processes. It also passed once without the fix, because some agent's delayed write can precede the blackout.

**Cost.** One new daemon request, and up to three file syncs for each schedule version, in parallel with the controller's own. The latency was not measured.

The losses that such a rollback forgets have [their own entry](rollback-forgets-losses.md).
