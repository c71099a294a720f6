# One flipped bit in an archiver's metadata made a recovery discard new data

**Found by** an independent model tester of the archive's fixes, on a real cluster.

**Symptom.** A digit of `end_tick` changed in one archiver's `released.jsonl`, or in a manifest. After a recovery of etcd, each new run was trimmed
underground without a file, a gap or an alarm, and `export` said that it had been released.

**Cause.** The records had no checksum. The controller took the first record of a name without comparing the archivers' logs, and a released range
permits a trim.

**Fix.** Each record has a CRC-32C, and one that fails it is ignored. Records of earlier releases have none, so they need other evidence:

- A manifest is compared with the HDF5 metadata of its data file, which has checksums, and is rewritten.
- A release record has no data file. Released ranges permit no trim until every archiver's log has been read, and of two different records only the
  common ticks count. A range never counts beyond the last `stop_tick` of the released files, which is an independent field.

Comparing a record with the present tick was rejected: a wrong tick that lies in the future passes that check later.

**Limits.** If only one record of release 0.3.0 remains of a file and it is damaged, it can still claim ticks that precede the last released data.
A manifest of 0.3.0 cannot be checked while its data file is missing.

**Test.** `tests/unit/controller/test_damaged_release_records.py`.

**Cost.** About 20 bytes per record. The first start after the upgrade opens each data file and rewrites its manifest. During a recovery, released ticks that are
still underground wait for every archiver.
