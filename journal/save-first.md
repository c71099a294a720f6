# Saving before committing

## Problem

In release 53c6a88, a slot whose owner failed saved nothing until a controller had noticed, committed a new lease to etcd, and
the new owner had sealed the old segment. Data therefore depended on the control plane: with the controllers paused, a rack
loss on `small` lost 192 slot-seconds. Each case that this chain did not cover had its own mechanism: five write paths, seven
kinds of takeover and 30 eviction rules.

## Decision

A ring can be read twice and all copies of a tick are equal, so two writers hold valid leases at all times, and the controller
decides the log afterwards. `docs/architecture.md` has the design. Spools, bridges, backfill logs, gap-only leases and gap records
on storage nodes are gone. [Failover measurements](failover-measurements.md) has the figures, and compares standby delays and
nodeset sizes. The choices below were left open by the design, or differ from it. Unless a figure is given, the rejected option was
rejected on paper.

| Choice | Rejected option | Reason |
|---|---|---|
| A storage node keeps one set of ticks per log, and skips those that it holds. | An extent per epoch, with duplicates shed under load | A duplicate costs no disk write, so there is nothing to shed, and a hedged append is idempotent. |
| Fences are in memory, and appends name a boot ID. | Synced fences | A restart refuses all old leases anyway, and a full or slow disk cannot delay a fence. |
| A replaced lease is `outgoing` until its successor saves, then `retired`. | Fence, then grant | One rule covers failover, moves, drains and new nodesets, and none of them interrupts saving. |
| Writers report to each other over TCP after each save. | Heartbeat datagrams | A killed owner closes the connection, so its standby starts without a timeout. |
| An append is hedged after three times the other replica's latency, plus 50 ms. | A fixed timeout | Under overload all replicas are late, and a fixed timeout adds a third copy of everything. |
| `run stop` returns on the reports, unless a tick is missing. | Waiting for the commit | The commit costs the controller about 0.5 ms per slot. Only it decides losses, so a stop with a hole still waits. |
| A rollback of etcd, and the upgrade, add one retired lease on all storage nodes. | A rebuilder | The ordinary fence lists what the nodes hold, so the migration has no log logic. |
| A hole stays `pending` until it has left the ring. | Committing a writer's reported loss at once | The other writer may still save it. |

## What failed on the way

| Symptom | Missing rule |
|---|---|
| A handover lost 1 s. | A peer's claim on a range ends with its lease. |
| A tick was saved twice after a new epoch. | A late acknowledgement of an earlier epoch counts. |
| Full storage started every standby, which doubled each dump. | A fault that both writers share starts no standby. |
| A controller that returned from isolation evicted healthy writers; one that heard only its own server revoked all leases, and lost data. | A controller that hears too few servers changes no lease, and silence during its isolation is not counted. |
| With 7 s syncs, a live owner was superseded by its idle standby. | Slow storage stalls only the writer with pending appends, so the other one has shown nothing. |
| A follower skipped saved ticks as `not_requested`. | A refused commit returned the new final tick before the watch had brought its extents. A slot's keys are shown at one revision. |
| On full disks, losses stayed `pending` for ever. | Data that cannot be copied holds back the final tick, but not later losses; and a standby discards what storage will not take, as an owner does. |
| With 6,000 slots on 12 processes, the controller stalled. | Describing one slot's writer sorted all that writer's slots. |

## Cost

The first version doubled the controller's CPU time on `lab` in a dump: 0.82 to 0.91 cores against the release's 0.40 to 0.53,
because every slot now has two reporting writers. Profiles in virtual time led to cached unsaved ranges, reports that list an idle
standby's slots by epoch only, and a scan that skips logs without holes. `handle_report` went from 0.63 to 0.47 s in that profile,
and the log scan (0.84 s) and health (0.23 s) left its top entries. These changes were measured together.

A slot that loses both writers at once resumes after 4.1 s in the simulation, where the release took 1 s, because eviction now
tolerates 2 s stalls. That needs two racks to fail together, and leaves a fresh look-back 0.9 s of headroom.

`log`, `readout` and the controller's `slots`, `storage` and `store` have 5,416 lines. Their counterparts in the release have 5,097.

## Evidence, and what is open

| Check | Commit | Result |
|---|---|---|
| Seeds 0 to 199,999 | b9e2782 | 98 failed. 27 were errors of the tests, and most others had a wrong clock after a cold start, or a loss that blocked later ones. |
| The same | 980ec27 | None failed. One batch of 834 was stopped before its end. |
| `chaos` on `small`, 20 trials of 100 faults on 8-core machines | 980ec27 | 18 passed. With seed 3864075019, a fragment waited 11.5 s and survived only in memory; [chaos.md](chaos.md) has the cause. In another trial, an archiver grew by 84 MB. Neither lost data. |
| `chaos` on `lab`, 100 faults | 310bce0, 74a1c72 | 65 and 34 stream-seconds lost |
| The same | 2122931 | 1.6 stream-seconds listed as `ring_overrun` during a front-end's outage, and 87 healthy moves |

In the second trial on `lab`, no lease commit was confirmed for 28 s of one term, although one was applied. The guess is that
timed-out log commits were resent faster than a degraded etcd executed them. Commit 2122931 shrinks the window of commits after a
timeout. Its one trial had a peak unsaved age of 6.3 s, against 10.0 and 16.5 s before.

A slot that loses one storage node costs a grant, a retirement, a fence, a log commit and a
repair, and a row's loss does that to about a third of all slots. Among 1,080 servers, standbys saved within 0.6 s, but promotion
took 89 to 111 s, during which those slots had no standby. The profile is flat: receiving messages 33%, of which reports are 23%;
the log reconciler 8%; heartbeats 7%; health 5%; the lease reconciler 4.5%.
[Staying stable when CPU time is short](cpu-overload.md) has the causes and the changes.
