# API servers exited on a store of 0.1.0 that was not migrated yet

**Found by:** the log of `test_exports_are_equal_after_an_upgrade_from_version_1`, on a loaded machine.

**Symptom:** All three API servers exited with `ValueError: 'backfill' is not a valid Stream`, and worked after their restart.

**Cause:** An API server loads the loss index when it starts. If no controller had migrated the store by then, the index still had a stream of format 1.

**Fix:** An index that cannot be decoded makes the store unavailable to the requests that need it, so they get status 503.

**Test:** `tests/unit/api/test_unmigrated_losses.py`, which fails without the fix.

**Cost:** None.
