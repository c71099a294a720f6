# A follower's epochs could decrease

**Found by:** the promise check (finding 31 of [its journal](../promise-check.md)), and again by an independent model tester.

**Symptom:** `follow_slots` and HTTP followers got epochs such as 4, 5, 4, 5. The promise and its check had been weakened to allow that.

**Cause:** the writers know of a standby's duplicate of a tick, and the controller's log does not use it. Each page took its epochs from whichever of them located it.

**Fix:** the last epoch is part of a follower's position. `follow_slots` keeps it for each slot, in the checkpoint and through handovers. An HTTP follower sends it with its
next tick. One that omits it can still see a decrease: no server knows what another has shown, and the duplicate's writer may be dead. The promise check again rejects a
decrease between pages. A follower's epoch can still differ from the export's, because it would otherwise have to wait for the controller.

No stateless reply can close that case and keep the other promises. Suppose that a standby with epoch 5 has saved some ticks, that one API server has shown them, and
that the standby dies before it reports them. The owner, with epoch 4, saves the same ticks and goes on. A second API server must then answer 5, but the only record
of that epoch is on two storage nodes, which may be down too. It would have to wait for a fence of the log, and so for the controller. Followers are promised
saved data while the controllers are down. Never showing an epoch before it is final needs the same wait. Only the follower has the missing fact, so it must send it.

**Test:** `tests/unit/api/test_follower_epochs.py`.

**Cost:** the stored field `Checkpoint.slot_epochs`, of about 10 bytes per slot, and the optional API fields `min_epoch` and `epochs`.

**The open case is since fixed:** see [what a follower is told](../followers-get-no-guesses.md).
