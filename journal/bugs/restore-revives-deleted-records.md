# A restore revived a removed tag and a cleared loss

**Found by** an independent model tester of the operator's tools.

**Symptom.** A restore into a healthy cluster tagged a run `bad` again, and gave it 174 slot-seconds of `storage_lost`.

**Cause.** Both tables express their newer state by a deletion, and the restore took an absent key for a lost one.

**Fix.** Removing a tag writes a key in `removed-run-tags/`, and a restore adds a tag or a removal only if the store has neither.
An archive loss is restored only if the store has not trimmed its ticks: otherwise the store has cleared it, or its recovery finds
it again. A restore that precedes the recovered trims cannot tell, so the controller also drops the loss of an uncatalogued file that a release log
lists: a lost file is withdrawn, and never logged as released. A tag that an earlier release removed has no such key, but it has an event, so a restore also omits a tag whose run's latest
tag event is a removal. Nothing else records such a removal, so it is forgotten with that event, after 100,000 later ones. Pruned history can return too, and is pruned again.

**Test.** `test_restore_does_not_revive_a_removed_tag` and the next three in `tests/unit/api/test_restored_history.py`.

**Cost.** One new etcd table. A restore that would add a tag reads the event log.
