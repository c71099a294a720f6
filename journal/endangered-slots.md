# Slots that nobody saves go first

This decision holds.

## Problem

In a dump on `lab`, one rack lost its inbound traffic and got slow disks, while three servers in other racks lost power. Slots with one
writer on each side lost their look-back in [4 of 6 dumps](live-followers.md#bursts), because their leases changed only after 7 to 9 s.

## Cause

The three suspects were an unreachable etcd, slow commits, and missing reports. A trace of the controller, four times a second, in
four such dumps, ruled out the first two: etcd always counted as reachable, and no commit of the first three dumps' faults took 0.9 s. The
machine's load was 60 to 110.

The work queue held about 650 items of priority `LEASES` for over 10 s, and ran about 100 a second.

- A report that named any unreachable storage node queued all its writer's slots. With five nodes per nodeset, that was most reports.
- Reports have a higher priority, and took half of the time or more.
- A slot that nobody saved waited its turn among the others, once for each observation and once more for the assignment.
- Two observations that are over 1.5 s apart restart a fault's duration, so the auxiliary writer could be postponed indefinitely.
- While reports waited over 0.6 s in the queue, the controller counted as not hearing most writers, and granted no auxiliary lease.

The simulation had missed it because its work items cost no time, and it has few slots. With 120 slots and `work_item_cost_s` of
8 ms, it loses 19.4 slot-seconds. That is the regression test in `test_leases.py`.

## Changes

| Change | The regression test, with this change and those above it |
|---|---|
| None | 19.4 slot-s lost |
| Up to 16 stalled or late slots per check interval take turns with the reports, and so do their new writers' assignments. An unreachable node queues a writer's slots only if it leaves a nodeset without a spare. | No loss; peak unsaved age 4.5 s |
| Reports that wait in the queue withhold auxiliary writers only from slots that are behind, not from stalled ones. | The same. It matters only on a saturated controller. |
| If one writer is down, the other's fault counts from the slot's oldest unsaved tick. | Under 4 s. After reports got their own time budget, the same test lost 2 slot-s again. |
| That fault also counts across gaps between observations, and an endangered slot is placed at once. | 3 of 6 runs over 4 s, one of them with a loss |
| The 16 slots are one work item, so they share a commit. | Under 4 s. The simulation charges by the item, so it overstates this gain. |

The two parts of the first change were not measured separately.

Rejected without a trial: a priority above the reports. When half of the servers fail, or all slots are behind, it would starve the
reports that end the emergency. A first version of the last change applied only to a writer with the current schedule. It gained nothing,
because a writer that is cut off has missed the alert's schedule.

## On `lab`

Each dump lasts 10 s. Before each alert, r9-s2, surface-s1 and the server with the most standbys of one rack lose power for 6 s, and that
rack loses its inbound traffic and gets disks of 0.55 MB/s for 12 s.

| Source | Load on 32 cores | Dumps that lost data | Slot-seconds lost |
|---|---|---|---|
| Before | 60 to 110 | 3 of 4 | 10.5, 0.4 and 3.8 |
| With the first two changes | 110 to 170 | 1 of 6, as far as alarms showed. The controllers were starved, and the last dump had not ended 40 s later. | 2.2 |
| With the first three, and separate cell controllers | 80 to 115 | 0 of 6. The least ring headroom was 0.5 to 2.4 s. | 0 |

In the dump that still lost data, the controller got 13 to 30% of a core for most of the time, and the new standbys came after 5.5 s.
In the three dumps of the last row with the least headroom, the slot got a new standby instead of an auxiliary writer, and a new standby
waits 1 s for its owner. One commit now grants both.

## Two lossy racks with a saturated controller

Two racks that lose 15% of their packets once cost data [on a starved machine](route-by-progress.md). On virtual time they do so whenever
the reports saturate the controller, because it then granted no auxiliary writer to a slot that was only behind. It now grants one
at 3 s instead of 1.5 s. Only a process that keeps up can get it, so an overloaded cluster still gets none. Two seeds each:

| `work_item_cost_s` | Slot-s lost before | Now | Peak unsaved age now, s |
|---|---|---|---|
| 0.01 | 18.4, 20.0 | 0, 0 | 5.8, 5.6 |
| 0.02 | 19.3, 18.3 | 0, 0 | 8.9, 8.1 |

In the real trial the auxiliary writers were placed in the lossy racks, after three changes of controller. That was not reproduced.

## A paused controller

A second loss appeared in a test of the loss reasons. A controller closes a hole once it has left the ring "when the writers last
reported". It measured a report's age on the observer's clock, which stands still in a pause. So after a pause longer than the ring, it
fenced ticks that the writers held in memory, and gave them the reason `ring_overrun` whatever the writers knew. That cost 6 slot-seconds in
`test_controller_that_was_paused_gives_up_no_ticks_that_a_writer_still_holds`. Now each report has the tick at which it was built.

## Two slow writers without a control plane

Of seeds 0 to 99 of `slow_scenario.py` at commit fa5aa5b, four lose data. In each, a slot's owner and standby are both on slow servers,
and the control plane is paused before it can add a third. By the simulated hardware's byte counters, neither writer had more than 1 MB/s to
spare in any second that was examined, which was every other one.

| Seed | Slot-s lost | The slots need, MB/s | Their two writers can save, MB/s | Avoidable |
|---|---|---|---|---|
| 3 | 9.8 | 16 | 5.2 | No |
| 76 | 13.7 | 67 | 19 | No |
| 28 | 1.0 | 16 | 23 | Yes. The faster writer gave 10 to 50% of its link to a slot whose standby was fast. |
| 89 | 0.2 | 32, with a second such slot | 40, and that slot's other writer | Yes, in the same way |

At commit b2e14a3, which has the [changes for saturated links](saturated-links-and-disks.md), seeds 28 and 89 lose nothing. Seeds 3 and 76 lose 9.8 and
8.7 slot-seconds, which exceeds the design.
