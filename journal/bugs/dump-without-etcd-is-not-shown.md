# Status showed no dump during one that began without etcd

**Found by:** an independent model tester of the clients.

**Symptom:** `runctl_dump_in_progress` was 0, and `runctl status` printed no dump, during an acknowledged dump.

**Cause:** Both used `dump_number`, which is null until etcd records the alert.

**Fix:** Both use `ClusterStatus.is_dump_in_progress`, which reads `open_dumps`, as the console already did. Without etcd, a
server that knows of no open window cannot rule out an alert to another server. It prints `unknown`, and omits the sample.

**Test:** `test_dump_state_without_etcd_is_unknown_until_this_server_acknowledges_an_alert` in
`tests/unit/api/test_outage_records.py`.

**Cost:** The metric is absent in an outage of etcd without a known dump.
