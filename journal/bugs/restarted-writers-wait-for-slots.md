# Restarted writers waited for their slots

**Found by** the [promise check](../promise-check.md) on `lab`, as finding 35.

**Symptom.** After a rack's loss without a control plane, every writer was killed as the control plane returned. Slots resumed after 12 s, and 266 slot-seconds were lost as `no_capacity`.
If the control plane stayed down, the slots never resumed. `lab` was not rerun after the fixes.

## Without a controller

**Cause.** A lease names one incarnation of a process, and only a controller could grant another.

| Design | Outcome |
|---|---|
| The new process uses its predecessor's epoch | Rejected. Two incarnations would write under one epoch, against P2, and data that crashes a writer would do so in a loop. |
| Reserved epochs, with a record of the used ones on the writer's disk | A prototype. A disk that is rolled back uses an epoch twice. |
| Reserved epochs, granted by a majority of the nodeset | Chosen. The writer's disk holds only a hint, and needs no sync. |
| [Proxies](slow-writers-without-control-plane.md) | They need a live writer. |

**Fix.** Each lease reserves three epochs, and [a restarted writer claims one](../../docs/architecture.md#a-restart-without-a-controller) from the storage nodes (`readout/succession.py`).
Their grants need no disk, for the same reason as fences: a node that has restarted is no longer the one that the lease lists. A copyset's grants would not suffice, because two copysets need not share a node.

The answers also list what the nodes hold. Without that, the writer would read the whole ring again before its unsaved ticks, and would report all that its predecessor had saved as lost.
Ticks with only one visible copy are read again while the ring has them, and are otherwise left to the fence.

Two things failed on the way:

- The first version wrote its file at most every 0.25 s, with a sync. A restart just after a grant then found no lease. It is now written at once, without a sync.
- The expected failure paused the control plane before any writer had the run's schedule, which a real `run start` waits for. It lost data without any restart, and so it had also failed the prototype.

**Test.** `tests/simulation/test_lease_succession.py`, the seeds' mixture `succession`, and `test_writers_that_restart_twice_after_a_rack_is_lost_without_a_control_plane_lose_nothing` on `small`.
The simulation's oracle now checks at each acknowledgement that an epoch has one incarnation.

**Cost.** A slot's epochs are 1, 5, 9 and so on. The 1,000 epochs that a recovery skips cover 250 leases. Data that crashes its writer can do so three more times in an outage.
A slot still waits after a fourth restart in one outage, or if half of its nodeset is unreachable or has restarted.
A power loss can also take the unsynced file, which the simulation's never does. That breaks no guarantee: the slot's other writer continues, and the failure of both exceeds the design.

## With a busy controller

The simulation has 128 slots, and charges 6 ms for each of the controller's work items. Its writers reserve no epochs, so they depend on the controller.

| Cause | Fix |
|---|---|
| The slots that go before all other work were taken from the owners' lists, which omit those without an owner. At 8 ms, 92 slot-seconds were lost. | Such a slot is endangered too, while a cabled process that has just returned has capacity. That left 7.5 at 8 ms. |
| A process was charged for its predecessor's slots until each had had its turn. So slots found no capacity 4 s after every process had returned, and needed a second commit. | A change of a process updates the charges of all its slots at once. |
| Endangered slots went by the time of their last check, and competed for capacity with the headroom of their last report, however old. | Both use the reported headroom minus the report's age. |

The second was the cause of the remaining losses. The order had been suspected, but there all slots had waited about equally long. With a polling client and 12 seeds:

| Code | Longest that a tick waited | Seeds with a loss |
|---|---|---|
| With the first fix | 7.2 to 10.1 s | 2 |
| With the second too | 5.6 to 6.9 s | 0 |
| With all three | 6.0 to 7.5 s | 0 |

The third fix therefore gains nothing here, and costs about 0.6 s for a reason that was not examined. It matters when ages differ: without it, a returning process
went to the slots with the lowest IDs, and not to those that had waited 1.5 s longer.

**Test.** `tests/simulation/test_writer_restarts.py`.

**Cost.** While slots lack an owner, each check scans the cell's slots and readout processes. Each change of a process visits its slots. Neither was measured.
