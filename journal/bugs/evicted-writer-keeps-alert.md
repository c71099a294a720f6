# An evicted writer did not pass on an alert that only its agent held

**Found by** a model's reading of the design, and reproduced by an independent model tester.

**Symptom.** A server was cut off from the control plane and the other agents, and its writer confirmed an alert for four slots. It was evicted
3 s later. Two of those slots lost 5.7 and 1.8 s.

**Cause.** Only that server's agent knew the alert, and it could not report it. So etcd had no dump, and the successors had no window.

**Fix.** The writer's peers [get the alert](hung-agent-loses-dump.md), and so do the storage nodes that it asks before it confirms. Each gives it to its own agent,
which syncs and reports it. A controller cannot fence the writer without reaching a node of the copyset that admitted the confirmation, so some server that it reaches
has the alert. The dump is then recorded for all slots, not only the confirmed ones.

**Test.** `test_alert_that_one_writer_confirms_outlives_its_eviction` in `tests/simulation/test_shared_windows.py`, with and without a link to the peers.
The original case now loses nothing.

**Cost.** One local connection per alert and daemon, 0.25 s after the alert; not measured. The daemon protocol gains `CheckEpochs.alert`.
