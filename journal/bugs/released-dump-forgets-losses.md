# A released incomplete dump became complete in a recovery

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** After etcd and the controllers had lost their disks, a released dump's 24.2 lost slot-seconds became 0.

**Cause:** A recovery reads losses from archive files, and a release deleted the file without keeping them.

**Fix:** An archiver stores a file's losses in its release record, and a recovery restores them. The run controller replicates the
holders' records, not its catalogue entries, so it reads a log again after a release.

**Test:** `test_losses_of_a_released_file_are_recovered_from_an_archiver_that_never_held_it`.

**Cost:** An optional field in `released.jsonl`. A release reads the file's gap tables (not measured). Records of earlier versions and
of unreadable files have no losses; only a backup restores those.
