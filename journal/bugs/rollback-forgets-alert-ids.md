# A recovery wrote back a dump, but not its alerts' IDs

**Problem.** A model tester sent 60 alerts in 9 s on a real cluster, and rolled etcd back to before the first while they came. The dump was complete. Repeats of
three of its IDs were then accepted, and started a second dump. An ID's key came back only if an agent still held the alert. Agents drop the alerts of a settled
dump, and since they [hold only covering alerts](../alert-batches.md), most of an open one's too. So a redelivered notice would have started another dump.

**Decision.** A dump lists its first 20 alerts, and daemons remember the dumps. The recovery's transaction now adds the keys of those alerts, at most 2,000. That covers a real supernova's few sources.

**Still open.** The 21st alert of a dump is in no remembered record, and one that an agent still holds is counted twice: that dump showed 65 alerts. Listing every alert would make
the control record, which each writer gets, grow with a stuck source. A cache like that of the command results would help only while the run controller has not restarted; it was not built.

**Test.** `tests/simulation/test_rollback_alert_ids.py`, with an expected failure for the open part.
