# One damaged byte in a release log blocked the archive's recovery

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a loss of etcd, `archive_recovery` never ended, so no file could be listed or released. `declare-lost` answered that the archiver works.

**Cause.** One malformed line made every read of that archiver's log fail.

**Fix.** The line is skipped like a malformed manifest, and the run controller copies the record again from another archiver. If no log has it, its ticks are
`storage_lost` after a recovery. An archiver that cannot read its log at all can now be declared lost.

**Test.** The last two of `tests/unit/controller/test_archive_history.py`.

**Cost.** None known.
