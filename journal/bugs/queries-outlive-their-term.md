# Queries waited for the work queue of an ended term

**Found by:** the logs of [a saturated `large`](../large-cluster.md#at-commit-68346c57), with 105 tasks that were destroyed while pending and six message handlers that failed, whose tracebacks were not kept.
`two-cells` on one or two cores, with a controller paused for 3 s again and again, gave five such tasks and one such handler in 140 s.

**Cause:** A handler's task belongs to its connection and not to the term. One that waited in `run_for_keys` when the work queue was cancelled therefore never finished. The garbage collection
after the term destroyed it, which released a lock of `SharedFetch` and woke another destroyed task: "cannot reuse already awaited coroutine". The caller got no reply, or `internal_error`, where it
needed `not_active`. That the six of `large` were the same is likely, because both symptoms came together there too, but not shown.

**Fix:** When all tasks of a term have ended, its work queue refuses waiting and later queries as `not_active`. To do that as soon as the queue is cancelled would reach reconcilers whose own cancellation is still
passing through nested task groups, and an exception in one of those ends the process.

**Test:** `tests/simulation/test_term_end.py`.

**Not changed:** The same trial logged "Fatal error on SSL protocol" four times. That is uvloop writing to a TLS connection that is already closed, and no handler of runctl is in its traceback.
