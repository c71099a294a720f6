# A restore on a new installation left the logs empty

**Found by** an independent model tester of the operator's tools.

**Symptom.** An archived dump could not be read, and a run whose data was destroyed had no gap.

**Cause.** No daemon had marks, so no recovery ran, and the restore only added settled records.

**Fix.** A restore that adds one of the last 500 runs or dumps whose requested ticks are not trimmed writes the `recovery` key in
the same transaction. The one recovery procedure then rebuilds the logs from storage and the archive.

**Test.**
`tests/cluster/store/test_archive_recovery.py::test_new_installation_reads_archived_runs_and_lists_destroyed_ones_as_lost`.

**Cost.** Such a restore costs a recovery: 10 more numbers are skipped, slots are granted again and declared processes are placed
again.
