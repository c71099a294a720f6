# Chaos on 0.2.0 recorded 3.58 s as `storage_lost`

**Found by** a chaos trial on 52dfffc, [which was not examined then](../memory-growth.md).

**Symptom.** Slot 4 lost 3.58 s of `raw` as `storage_lost`, although chaos never declares a node lost and never damages both copies.

**Cause.** If any fence answer had a damaged chunk after the final tick, every hole of that slot got this reason. Chaos both corrupts disks and takes front-end
links down for 3 to 6 s. This sequence on real `small` clusters shows it: in a run, pause the controllers, corrupt one chunk, restart its node so that it finds
the damage, take the front-end links down for 3.58 s, and resume the controllers.

| Code | The slot with the damaged chunk | The other 23 slots |
|---|---|---|
| 52dfffc | 3.6 s `storage_lost` | 3.6 s `frontend_down` each |
| eb3f2df | 3.6 s `frontend_down` | The same |

Each ran once. So no saved data is lost in this way: the ticks had never been produced, and only the reason was wrong. That the original trial had this cause is an inference, since its logs no longer exist.
A repetition of its command on 52dfffc, on three shared cores, drew no outage of that length, because the schedule depends on timing. It was stopped after five minutes, before its final check had ended.

**Fix.** 6c7550b, which gives the reason only to the damaged ticks. The [review](../evidence-review-storage.md) lists the other places that record `storage_lost`.

**Test.** `test_only_the_damaged_part_of_a_hole_is_storage_lost` in `tests/unit/log/test_commit.py`.

**Cost.** None.
