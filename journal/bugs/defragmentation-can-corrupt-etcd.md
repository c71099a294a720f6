# A defragmentation could corrupt etcd's data

**Found by** reading etcd's changelog ([versions](../etcd-versions.md)). The corruption itself was not reproduced.

**Symptom.** Before 3.4.38, 3.5.23 and 3.6.5, a member that gets a snapshot while it defragments can corrupt its database.
Supervisors defragmented every version online. conda-forge offers 3.4.16 and Debian 12 offers 3.4.23, so requiring a fixed version is no option.

**Fix.** With such a version the supervisor stops etcd, runs `etcdutl defrag` or `etcdctl defrag` on the data directory, and
starts etcd from the same disk. No snapshot can reach a stopped member. A rejoin would not help, because a snapshot is a copy of the
leader's fragmented file. Never defragmenting was rejected, because a store that has exceeded its quota would refuse writes for ever.

**Test.** `test_etcd_with_the_defragmentation_fault_is_stopped_for_it_and_keeps_its_member_id` in `tests/cluster/store/test_store_members.py`.
It times out without the fix. Its first version failed in 2 of 3 runs on one core, and once in CI: it took the monitor's statuses from
before the writes for shrunk databases. It now counts only statuses at or after the last write's revision.

**Without the fix.** The test fails if a faulty release is defragmented online.

**Cost.** The member is also away for one start of etcd, at most once per 30 s. Without either tool, the supervisor logs a warning and no database shrinks.
