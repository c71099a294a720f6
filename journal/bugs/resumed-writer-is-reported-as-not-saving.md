# Status reported a resumed writer as not saving

**Found by** an independent tester of [the resumption of leases](restarted-writers-wait-for-slots.md), which caused it. No release has it.

**Symptom.** Without an etcd quorum, one readout process restarted. For the rest of the outage its slots had `slots_not_saving`, 0 B/s and no server,
and `servers_slow` advised a drain of that server. Every tick was saved.

**Cause.** The controller matched reports to leases by incarnation. It discarded the successor's progress, and counted its saves as help for the dead owner.
If the standby had restarted too, there was a second cause: nobody reports the predecessor's last saves, and without etcd no fence commits them. The controller measured the slot's lag from that hole.

**Fix.** A report belongs to a lease if it has one of the lease's reserved epochs (`ProgressTable.find_lease_report`). For such a writer, the controller measures the lag from its first
saved tick on. The writer's own age and its reported losses cover the earlier ticks. The slot's state is `recovering` until it has a new lease. Leases and logs are decided as before.

Letting the successor report the extents that storage has listed would remove the hole. It was not done, because reported extents are committed, and only the fence checks for dropped epochs.

**Test.** `test_status_without_a_store_shows_that_a_resumed_owner_saves` in `tests/simulation/test_lease_succession.py`.

**Cost.** None measured. After a restart of both writers, the hole stays `pending` for readers until etcd returns, as before.

The promise check then saw two PIDs under one epoch in `GET /slots`, which shows the lease's epoch. `pid` is now null for a process that has resumed the lease.
