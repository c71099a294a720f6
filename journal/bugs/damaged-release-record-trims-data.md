# A damaged release record of 0.3.0 let a recovery trim unarchived data

**Found by** a model developer, as the remainder of the change that gave release records a checksum. It was shown only in unit tests.

**Symptom.** A file's only release record had no checksum, and one wrong digit in its ticks or slots. A recovery of etcd took those ticks for released, and trimmed them.

**Cause.** Nothing can check such a record, but it was enough for a deletion. Copying it to the other archivers even gave it a valid checksum.

**Fix.** A record permits a trim of stored data only if it has a checksum, or if two archivers wrote it independently. A copy names its origin, and so is no second
record. An unverified record still explains a hole, which deletes nothing. Clipping a record to its own `start_tick` and `stop_tick` was rejected, because nothing bounds its slots.

**Test.** `tests/unit/controller/test_damaged_release_records.py`.

**Cost.** Data that such a record rightly calls released, and that is still underground at a recovery, is archived and listed again. If an older store lists it on
disks that have since been replaced, it becomes `storage_lost`. Release records have one new optional field.
