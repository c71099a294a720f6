# A delayed request cleared a process's newer alarm

**Found by:** reading the code, and then a test.

**Symptom:** A request to clear the alarm that an API server had delayed past its retry took effect after a later request had raised the alarm. The reverse raised a cleared one. The listener repaired that within 10 s, and other programs never.

**Cause:** Only the replica's epoch guarded the write, and all of its requests have the same one.

**Fix:** The client numbers its requests, and the API server ignores one that is older than the stored one of the same program. A cleared alarm keeps its record for that.

**Test:** `tests/unit/api/test_replica_alarm_order.py`.

**Cost:** Two optional request fields and two stored ones. The listener's repetition every 10 s is now a write to etcd.
