# The replica of a process with a long name cannot be muted

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** `apply` accepted a process name of 63 bytes, but `mute process/NAME-0` exited with 2.

**Cause** The length limit was applied to the name with its replica index.

**Fix** `mute` and `unmute` validate the process name without the index.

**Test** `test_length_limit_of_a_source_excludes_the_replica_index` in `tests/unit/api/test_muted_replicas.py`.

**Cost** None.
