# The test of a pending export failed once

**Found by** a run of the test suite, whose output was not kept.

**Symptom.** `test_export_of_a_dump_in_progress_says_that_ticks_are_pending` failed once.

**Cause.** The test took the dump's number from the alert's reply. That is documented to be absent if etcd needs more than 1.5 s. With etcd's syncs delayed by 2 s, the test failed
with `export --dump None`. Without the old output, it is not certain that this was the failure.

**Fix.** The test repeats the alert's ID until the reply has the number. Its assertions are unchanged.

**Test.** It passed under the same delay, and 10 of 10 times with the whole cluster on one core.

**Cost.** None.
