# Alerts that were accepted without a quorum overloaded etcd when it returned

**Found by:** an independent model tester of the core.

**Symptom:** A source sent about 300 alerts with distinct IDs while etcd had no quorum. After its return, every `run next` failed or timed out for over a minute. No data was lost.

**Cause:** Each API server retried each alert in a task of its own. Every transaction compares the control key, so each commit made all others fail, and they were repeated at once. The run controller and each command also recorded the held alerts, one per transaction.

**Fix:** `commit_alerts` records up to 50 alerts in one transaction, with the same result as one by one. The run controller and commands use it. An API server makes an alert's first attempt at once and by itself, as before, and one task retries all that failed.

**Test:** `tests/simulation/test_alert_backlog.py`, in which 60 alerts took 1,283 transactions before the fix, and `test_batches_give_the_same_records_as_one_transaction_per_alert` in `tests/unit/runs/test_alert_commit.py`. On a real cluster with 304 alerts, the first `run next` succeeded 2.3 s after etcd's return.

**Cost:** An alert whose first attempt has failed can wait for the retry in progress before it gets its dump number. Its capture does not wait for that.
