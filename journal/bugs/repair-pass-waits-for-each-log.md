# `storage_unreadable` and repair waited for a busy controller's backlog once for each log

**Found by:** the test of `declare-lost` on 752 slots, in which the condition once never appeared (`real-cells.md`). On 3 cores its alarm took 22 s.

**Symptom:** With an owner and both nodes of its copyset paused, the simulation showed the condition after 0.8 s with an idle controller. With a cost
of 0.7, 1 and 3 ms for each work item, it took 5.5, 12.5 and 26.8 s.

**Cause:** The leases that cannot be fenced are checked again and again, so the queue always has more urgent work than repair. A repair pass
queued one log at a time, in each of its phases, and each log waited behind that whole backlog.

**Fix:** A pass queues 32 keys at a time. With 16, the three times were 3.2, 7.5 and 14.2 s, and with 128 they were 3.0, 6.5 and 20.0 s. The rest is
repair's low priority, which is intended. This may also explain the repair of over two minutes on `lab`, which was not run again.

**Test:** `test_repair_pass_does_not_wait_for_a_lasting_backlog_once_per_key` in `tests/unit/controller/test_work_queue.py`.

**Cost:** Repair and archive planning get more of the 1 ms for the oldest items.
