# A live follower got a saved run as `not_requested` during the recovery of an older store

**Found by** an independent tester who recorded clients' requests under load and rolled etcd's disks back.

**Symptom.** For a moment in the recovery, `POST /follow` with `live` returned a settled run that had left the ring as a
`not_requested` gap. The rollback also rewinds the checkpoints, so every live follower is behind just then, and it skipped that data for good.

**Cause.** A tick that the log's writers neither knew as saved nor had in their schedule counted as not requested. The schedule drops
a settled run, which is normally harmless, because an assignment lists what is saved. The writers that a recovery grants
get that list only after the log has been rebuilt from storage.

**Fix.** An assignment says whether the slot's logs are being rebuilt. A writer notes the tick at which it learned of that, and
passes it on as `LogTail.rebuild_tick`. Earlier ticks that they know nothing about are left to the cell's controller, as `pending` until it has decided them.
The same rule keeps a restarted front-end's gap from hiding such ticks (`find_unsaved_ranges`).

**Test.** `test_live_follower_gets_a_settled_run_whose_log_is_being_rebuilt` in `tests/simulation/test_followers.py`, which also checks that the rings are read meanwhile.

**Cost.** During a rebuild, a live follower's gap records from before its start wait for the controller. The rings and later gaps do not.
Two messages of daemon protocol 3 have one more field.
