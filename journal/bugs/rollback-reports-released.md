# After a rollback, intact data was called released

**Found by** independent model testers of the archive and of the operator's tools.

**Symptom.** With the surface down after a rollback, `verify` passed with 184 slot-seconds "in released files". If the files were
then destroyed, no gap appeared. Runs were briefly unknown (404).

**Cause.** "Released" was inferred from "trimmed and not in the catalogue". The trims return from storage at once, and the
catalogue only when an archiver answers.

**Fix.** That inference is suspended for ticks beyond `archive_rebuild`, whose reads fail as unreadable. Trimmed ticks that no
file and no release log covers become an archive loss without a file: `pending`, and `storage_lost` once every archiver has
answered. Listing, downloading and releasing by run wait for the whole catalogue. A missing run is reported only by a verified
store.

**Test.** `tests/cluster/store/test_archive_recovery.py::test_rollback_confuses_no_released_stored_and_lost_run`.
`test_run_that_an_older_store_lacks_is_not_called_unknown` covers the 404.

**Cost.** The new request `ReadReleaseLog`, a new field in `TickLocation` and the alarm `archive_recovery`. If etcd and the
release logs of all of a file's holders are lost, its release cannot be told from its destruction, and it is listed as lost.
