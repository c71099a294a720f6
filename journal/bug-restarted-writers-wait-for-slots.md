# Restarted writers waited for their slots

This is fixed only in part.

**Found by** the [promise check](promise-check.md) on `lab`, as finding 35.

**Symptom.** After a rack's loss without a control plane, every writer was killed as the control plane returned. Slots resumed after 12 s, and 266 slot-seconds were lost as `no_capacity`.

**Cause.** Restarted processes register one after another, so most slots first find no capacity and lose their owner. The slots that go before all other work were taken
from the owners' lists, which omitted exactly those. They waited behind the routine checks of slots that were already saving. On virtual time, with 128 slots and 8 ms for each of the controller's
work items, 21 slots still had no writer after 13 s, and 92 slot-seconds were lost with the same reason.

**Fix.** A slot without an owner is endangered too, while a cabled process that has just returned has capacity. The same case now loses 7.5 slot-seconds, and at 6 ms nothing.
The simulation charges by the item, so it overstates the gain. `lab` was not rerun.

**Still open.** At 6 ms, one of four further seeds lost 0.8 slot-seconds. The busy controller does not place the slots in the order of their unsaved age: one that had
waited for 8 s came 2 s after some that had hardly waited. No fix was tried.

If the control plane stays down, a restarted writer gets no lease. Two designs were examined:

- It could resume its predecessor's leases. Two incarnations would then write under one epoch, against P2, and data that crashes a writer would do so in a loop without anyone to isolate it.
- Each lease could reserve epochs for its successors. That keeps P2 and bounds such a loop. A prototype reserved three, kept the assignment and the schedule across a restart, and resumed after 1 s
  without a controller. On virtual time it lost nothing when all writers restarted during a pause of the control plane, or without a quorum. It still failed the expected failure's case, in which the
  outage and the restart come at the start of a run, probably because no writer had that run's schedule yet.

The prototype was not finished. It changes every epoch that users see, to 1, 5, 9 and so on. It also needs a new field in each lease, because stored leases reserve nothing, a durable record of the used
epochs on each readout server, the schedule from the agent, and matching changes of the audit. It is the design to build.

[Proxies](bug-slow-writers-without-control-plane.md) do not help, because they need a live writer.

**Test.** `tests/simulation/test_writer_restarts.py`, which has both expected failures.

**Cost.** While slots lack an owner, each check scans the cell's slots and readout processes; not measured.
