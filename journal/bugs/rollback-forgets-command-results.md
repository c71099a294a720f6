# After a rollback of etcd, a repeated request ID applied its command again

**Found by** an independent tester with a recorded load, from reading, and shown on a real cluster.

**Symptom.** After the recovery, a repeated `queue add` queued its run twice, and a repeated `run next` ended the run that it had started. `abandon` of an exclusion that was
in force answered `is_abandoned: true`.

**Cause.** The recovery wrote back the control record, which has the commands' effects, but no command result. `abandon` also wrote to a store that it had not verified.

**Fix.** Every run controller watches the newest 500 results (`controller/run/command_cache.py`). The recovery writes back those that the store lacks or has in an earlier form,
before the control record, whose commit makes the API accept commands again. `abandon` verifies the store before it writes.

A mirror of the table was rejected: it would list 50,000 results after each loss of contact. Results are written back even if the recovery does not restore the command's effect,
as of a logbook entry, because a second application of a restart or a move is the worse error.

**Test.** `tests/simulation/test_rollback_results.py`, and `test_older_store_abandons_no_request` in `tests/unit/api/test_reads_after_rollback.py`.

**Cost.** One more watch in each run controller, and a read of 500 results when that watch starts. A command whose effect was forgotten must be repeated with a new request ID.

**Still open.** The results are only in memory, so a controller that has restarted since the rollback writes none back; a strict xfail case shows it. They would have to be in the
controller's state file and in the agents' run state caches. Transitions wait for those writes, and there was no time to change and test both formats. Results beyond the
newest 500, and one that the watch had not delivered when etcd failed, are not written back either.

**Later.** The case of restarted controllers is [fixed](../history-position.md) too.
