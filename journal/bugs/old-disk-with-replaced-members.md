# An old etcd disk whose members were replaced blocked the start for good

**Found by** an independent model tester of the operator's tools, from reading.

**Symptom.** Two of three members were replaced. Then their disks were lost, and the third went back to an image from before the change. The new members waited without end
"for s1 to admit new members", and `store recover` had nothing to skip.

**Cause.** A member counted as electable if it was a voter in its own log, although the other voters of that log no longer existed.

**Fix.** It is electable only if a quorum of those voters is still declared. Otherwise `store status` offers `store recover`, as for a learner's disk. The old disk is kept as `data.previous`.

**Test.** `test_operator_replaces_a_store_whose_only_disk_lists_mostly_replaced_members` in `tests/cluster/store/test_store_members.py`.

**Cost.** None. The old disk's keys are not used: the cluster recovers as after a loss of every disk.
