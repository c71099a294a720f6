# A running archiver without its volume could be neither drained nor declared lost

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** After an archiver's `files` directory had vanished, `declare-lost` answered that it works, and `drain` waited for its inventory.

**Cause:** A declaration began and ended by heartbeats alone, although every poll failed.

**Fix:** Both decisions now ask a running archiver whether it can access its volume. A timeout allows neither. `get storage` went on showing
`ready`, for the same reason. It now shows `failed` while polls are refused, `unknown` while they time out, and `lost` after a declaration. A missing `manifests` directory counts too.

**Test:** `test_archiver_without_its_volume_can_be_declared_lost_until_the_volume_returns`, and on a cluster `test_archiver_without_one_of_its_directories_is_shown_as_failed`.

**Cost:** One new daemon request.
