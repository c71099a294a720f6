# A recovery recorded released data as lost once its archivers had been replaced

**Found by:** an independent model tester of the fixes to recovery and the archive.

**Symptom:** A complete dump was released, its archivers were drained and removed, and etcd was lost. The dump became `incomplete`, with
all its ticks `storage_lost`. An earlier fix of this release caused that.

**Cause:** A recovery takes trimmed ticks without a file or a release record for a loss, but only a file's holders recorded its release.

**Fix:** The run controller reads every archiver's release log on each new connection, and appends to each the records that it lacks,
which also refills a new disk. A drain waits until the remaining archivers have the records.

**Test:** `test_release_records_reach_other_archivers_before_a_drain_ends_and_reach_a_new_disk`.

**Cost:** One new daemon request. The run controller keeps all release records in memory, and an archiver reads its log before each such
append; neither was measured. Records on archivers that were removed before this fix are not recovered.
