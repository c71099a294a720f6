# Frequent alerts block commands while etcd is slow

**Since fixed:** see [alert-batches.md](../alert-batches.md).

**Found by:** an independent model tester of alerts.

**Symptom:** With 0.1 s added to each etcd sync and three alerts per second with distinct IDs, `run next` and `mute` got no answer in 20 s, most alerts got no dump number, and etcd members stopped voting. It ended when the source stopped. The alerts were captured.

**Cause:** Alerts and commands all compare the control key. First, each alert repeated its own transaction up to 50 times on each API server, so these transactions accumulated. Second, a command fails its compare whenever an alert is committed between its read and its commit.

**Fix:** For the first cause, an alert makes two attempts by itself, and then joins its server's batch without a delay.

**Still open:** The second cause. On a real cluster with that fix, `run next` and `mute` still timed out, and 88 of 146 replies had no dump number. Letting `mute` skip the recording of held alerts did not help, and was dropped. A fix needs either a key of its own for mutes, which changes the stored format, or a pause in the recording of alerts that all API servers and the run controller share. Neither was tried.

**Test:** `tests/simulation/test_alert_backlog.py`. Sixty frequent alerts took 249 transactions with 50 attempts each, and now take fewer than 180. `test_mute_is_committed_while_alerts_arrive_faster_than_etcd_commits` is expected to fail.

**Cost:** An alert that meets two conflicting commits can wait for the batch in progress before it gets its dump number. Its capture does not wait for that.
