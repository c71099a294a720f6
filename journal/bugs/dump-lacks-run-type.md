# A dump just after a run's start lacked that run's type

**Found by:** the cluster tests on a busy machine, once.

**Symptom:** An alert that was sent after `run start` had returned gave a dump without a run type.

**Cause:** Inferred, not traced: the client subtracts a whole round trip from the cluster clock, so its alert's tick can precede the
run's start.

**Fix:** A recorded run counts if it starts within the 0.5 s that an alert's transit may take.

**Test:** `test_dump_has_the_type_of_a_run_that_its_sender_saw_start`.

**Cost:** If etcd records an alert late, a run that began up to 0.5 s after it also counts.
