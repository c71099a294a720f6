# A rollback of etcd removed unacknowledged `data_lost` alarms

**Found by** an independent tester with a recorded load, on a real cluster.

**Symptom.** `data_lost/run/1` and `data_lost/dump/1` were active before the rollback and in no list after it, although the dump was still incomplete.

**Cause.** The recovery wrote back the losses and the settled records, but no alarm. Other alarms return with their conditions; that of a settled run or dump is raised only once.

**Fix.** Every run controller remembers the latched alarms that nobody has acknowledged (`controller/run/witness.py`), and the recovery writes back those that the store lacks
or has in an earlier form. Raising them again from the loss index was rejected: that cannot tell which ones were acknowledged.

**Test.** `tests/simulation/test_rollback_results.py`.

**Cost.** A controller that was cut off from etcd from before an alarm's acknowledgement until its deletion writes it back in a later recovery, and it must be acknowledged again.

**Still open.** The alarms are only in memory, so a controller that has restarted since the rollback writes none back; a strict xfail case shows it. They would have to be in the
controller's state file, and there was no time to change and test its format.

**Later.** The case of restarted controllers is [fixed](../history-position.md) too.
