# A declared process that sent false alerts could not be muted

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** Its dump never ended, and so its restart, its removal and `run stop` all waited without end.

**Cause:** `mute` accepted only the names of tokens, and a replica's alerts have the source `process/REPLICA`.

**Fix:** `mute` and `unmute` accept that name for every replica that has a record, also one whose removal waits for the dump.

**Test:** `test_replica_is_muted_under_the_name_that_its_alerts_have`.

**Cost:** None.
