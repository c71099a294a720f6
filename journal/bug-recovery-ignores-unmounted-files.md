# A recovery recorded the files of unmounted archive volumes as permanently lost

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** The storage disks had been replaced since a dump's trim, and etcd was lost while both archivers' `files` directories were
empty. The dump stayed `ring_overrun` after its intact copies had returned.

**Cause:** The catalogue was rebuilt only from copies with a data file. The cell saw no archived ticks and committed final losses.

**Fix:** Archivers also report manifests without a data file. A recovery catalogues those files, unless they were released or another
file overlaps them. Their ticks are then archive losses, which a returning copy cancels. Still open: if the manifests are unavailable
too, as when every holder is declared lost, the losses are final.

**Test:** `test_recovery_catalogues_a_vanished_file_unless_it_was_replaced_or_released`.

**Cost:** One new field in a daemon message. After a recovery, a destroyed file whose manifest remains keeps health `at_risk` until an
operator releases it, even if it had been given up before.
