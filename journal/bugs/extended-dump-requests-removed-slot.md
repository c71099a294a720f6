# An extended dump counted a removed slot's unread ticks as saved

**Found by:** an independent model tester of the core.

**Symptom:** A slot was excluded, a dump began, and `apply` removed the slot. A second alert reached back to before the exclusion. The dump was
`complete`, 2 s of that slot were neither stored nor in a gap, and `export` and `verify` failed for all slots.

**Cause:** `apply` removes a slot only when its requested ticks are saved, and everything after it relies on that. But an alert could request more
of it in three ways: by extending a dump backward, by extending it forward over the time before the removal, and by withdrawing an exclusion that began after its acceptance.

**Fix:** An alert that would extend a dump in that way starts its own dump, which has only the configured slots. An exclusion of a removed slot is never withdrawn.
Excluding the added ticks instead would also have marked them in a run that had saved them, because exclusions are shared.

**Test:** Three tests with `removed` in their names, next to that of the [added slot](extended-dump-lacks-added-slot.md) in `tests/unit/runs/test_spec_change.py`.

**Cost:** Two dumps overlap in that case. Their data is stored once.
