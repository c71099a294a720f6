# Released ticks became `storage_lost` with a replaced file

**Found by** reading. A unit test then showed it.

**Symptom.** A file of ticks 0 to 60 was listed again, and its replacement for ticks 0 to 40 had been released. When the file was destroyed, all 60 ticks were `storage_lost`.

**Cause.** A file's loss omitted only the ticks of other *listed* files. A file that releases cover completely was withdrawn, so only a partial cover showed it.

**Fix.** Each assessment of a listed file's loss subtracts its released replacements, because a new controller can record the loss before it has read the release logs.
The lookup calls those ticks released. Otherwise it would name a file without a copy. A release of a duplicate does not count, and neither do the file's `restored_ranges`.

**Test.** `test_destroyed_file_loses_no_tick_that_was_released_with_its_replacement` in `tests/unit/archive_control/test_archive_recovery_order.py`.
