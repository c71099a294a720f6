# One silent archiver hid every missing archive copy

**Found by** a model tester, on a cluster with three archivers.

**Symptom.** One archiver was off when the run controller restarted. A second then lost its files. Health stayed `healthy` with one copy of each
file, and with none after the third disk was wiped.

**Cause.** The conditions about copies were assessed only once every archiver had sent an inventory in the term. That wait had no timeout.

**Fix.** Each pass counts the [confirmed copies](../confirmed-archive-copies.md). An archiver without an inventory counts as a holder for at most
10 s, and not at all once it is known to be down. It still keeps a file from being called lost.

**Test.** `test_archiver_without_an_inventory_hides_no_missing_copy` in `tests/simulation/test_archive_health.py`, which fails without the fix.

**Cost.** The controller cannot know that the silent archiver lacks the files, so the condition is `archive_copy_unreachable`, not
`archive_copy_missing` or `archive_file_lost`.
