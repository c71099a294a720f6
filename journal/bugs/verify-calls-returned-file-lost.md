# `verify` called a returned archive file lost while it was being checked

**Found by** a failure of `tests/cluster/store/test_archive_recovery.py`.

**Symptom.** After a recovery of etcd had found no file for a dump, the file returned. For 2.7 s, `get dumps` said `pending`, but `verify` said
"was lost with archive file". `export` and followers locate data in the same way, so they could get `storage_lost` rows for intact data.

**Cause.** The recovery's loss says only that no file holds the ticks. It is removed once the returned file has passed its check and its own losses
are indexed. Until then the lookup returned both the file and that loss, and readers preferred the loss.

**Fix.** The lookup ignores such a loss where a catalogued file holds the tick, and answers `unavailable` until the loss is removed. If every copy fails the check,
the file is treated like any other without an intact copy. A verification that began before the removal has an outdated loss index, so its violations give status 503 too.

**Test.** `test_returned_file_is_not_read_as_lost_while_it_is_checked`, and the last test of `tests/unit/api/test_verify_in_recovery.py`. On a cluster,
`wait_until_dump_is_restored` requires the first report of `verify` to be right once `get dumps` lists no additional loss.

**Cost.** `verify` reads one more range of etcd, and two if it finds a violation. A returned file whose copies are all damaged fails `export` until it is released.
