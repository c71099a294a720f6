# A recovery gave a removed slot with one stream the logs of both

**Found by** an independent model tester of late fixes, from reading.

**Symptom.** A slot with only `raw` was removed, and etcd was then lost. A follower of `reduced` was given an empty log instead of the slot's only one.
`apply` compares a returning slot's streams with its logs, so it would also have refused the slot's original declaration.

**Cause.** The recovery took a slot's streams from the configuration, and assumed both for any other slot.

**Fix.** A removed slot gets the streams that its runs and dumps record, or else those of its record in the older store.

Both are still assumed if etcd has no record of the slot and none of the last 500 runs and dumps has it. Disks and archive files do not show whether a
stream without data existed, and the opposite guess would serve a follower of one stream from the other.

**Test.** `test_removed_slot_keeps_its_only_stream_when_etcd_is_lost` in `tests/cluster/processes/test_removed_slots.py`.

**Cost.** None.
