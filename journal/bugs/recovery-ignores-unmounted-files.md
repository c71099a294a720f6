# A recovery recorded the files of unmounted archive volumes as permanently lost

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** The storage disks had been replaced since a dump's trim, and etcd was lost while both archivers' `files` directories were
empty. The dump stayed `ring_overrun` after its intact copies had returned.

**Cause:** The catalogue was rebuilt only from copies with a data file. The cell saw no archived ticks and committed final losses.

**Fix:** Archivers also report manifests without a data file. A recovery catalogues those files, unless releases and other
files cover all their ticks. A first attempt skipped every file that another overlapped, and failed in one of two trials: the unrequested
ticks before a dump can be archived during the recovery. Such entries are assessed only once the trims are known.
Their ticks are then archive losses, which a returning copy cancels. Unavailable manifests
needed [another fix](recovery-loss-outlasts-returned-archive.md).

**Test:** `test_recovery_catalogues_a_vanished_file_unless_it_was_replaced_or_released` and
`test_vanished_file_stays_catalogued_if_its_first_ticks_were_archived_during_the_recovery`.

**Cost:** One new field in a daemon message. After a recovery, a destroyed file whose manifest remains keeps health `at_risk` until an
operator releases it, even if it had been given up before.
