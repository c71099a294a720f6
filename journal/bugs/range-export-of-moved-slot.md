# A time-range export put a moved slot into the wrong module's file

**Found by** an independent model tester of the archive.

**Symptom.** Slot 11 moved from m1 to m2 between two runs. `export --module m1` of both wrote it to a file with the name of m2's export, which was then refused.

**Cause.** The read plan had one module for each slot, that of the last record.

**Fix.** The plan has one log for each slot, stream and module, with the ticks that were requested in that module. A tick that records of two modules request belongs to the
earlier record. Putting all ticks into the selected module was rejected, because a file's content would then depend on `--module` and its name would not.

**Test.** The second of `tests/cluster/archive/test_export_records.py`.

**Cost.** A read plan can list a slot and stream twice. In each file, the other module's ticks are `not_requested`.
