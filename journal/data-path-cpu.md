# The CPU time of the data path

## Problem

With routing by progress, `rack-loss` on `lab` used 16.1 cores against 0.2.0's 11.7. The targets were lower still: 2.2 cores with no
run, 6.4 in a run, and commit 53c6a88's 9.8 in a dump.

These counts are per second, for all 110 readout processes of `lab` at commit fa5aa5b.

| | No run | Run | Dump |
|---|---|---|---|
| Peer reports | 1,188 | 5,994 | 6,242 |
| Appends | 0 | 2,226 | 2,588 |
| Requests to front-ends | 610 | 1,700 | 1,771 |
| Probes of storage nodes | 792 | 801 | 746 |
| Pings, and as many answers | 637 | 566 | 612 |
| Progress reports | 439 | 454 | 484 |
| Wake-ups | 6,710 | 15,376 | 14,819 |

One flush of five or six slots cost a writer 5 ms, in 14 wake-ups. `perf` put 68% of that in the interpreter and 19% in the kernel, and
no Python function had 8% by itself. The allocator and attribute look-ups ranked high, which suggests cold caches after each wake-up.
The virtual machine has no counters that could prove it. A storage node woke eight times per append.

## Changes

`mini` is 14 servers with 76 slots, so each process has `lab`'s load. Its figures are readout cores in a run. Each is one pair of
clusters that ran at the same time on an overloaded machine, so only the two figures of a pair compare.

| Change | Its own gain |
|---|---|
| Connections share their keepalive timers, and a call gets a timer only shortly before its deadline. | `mini` with no run: storage nodes woke 238 times a second instead of 324. |
| Peer reports are polled. `SO_RCVLOWAT` keeps them from waking the process, a closed connection still does, and `TCP_INFO` gives the arrival time. | `mini`, with the previous row: 0.60 to 0.52 cores, and 1,920 to 1,208 wake-ups. |
| Nodeset states, the pace and unsaved ranges are computed when they change or are needed. A flush starts one silence timer instead of three. | `mini`: 0.82 to 0.71 cores. |
| A standby probes its front-ends every 2 s instead of 1.25, and unused front-end connections ping less. | Not measured alone. |
| Small commits are a fifth of the flush interval apart, also at the default. | `rack-loss`: 15.6, 13.0 and 12.3 cores instead of 14.9, 16.3 and 15.9. Peak unsaved ages after the look-back were 0.28, 0.20 and 0.20 s, against 0.23 and 0.21 s. |
| The first append after any change of a slot's writer skips that interval. Before, only a new highest epoch did, and a standby that had helped in the look-back was no longer new. | `process-kill` resumed in 0.020 to 0.023 s instead of 0.037 to 0.040 s. Other commits lie between the two measurements. |
| A process helps only with ticks that it passed 0.25 s ago. | A look-back on virtual time, with 12 servers, uneven links and two seeds: duplicates fell from 8.0 and 6.9% to 3.4 and 1.6%. With the busiest writer killed in it, the peak age rose from 1.63 and 1.61 s to 1.71 and 1.76 s. |
| A backlog's read step grows to half of the window. | The same kill: 1.59 and 1.57 s. |
| A failed owner's saves no longer count as help, which shrank its standby's window. | None in that simulation. It stays because the old rule was wrong. |
| A stop tick that was saved before its schedule arrived is reported at once. | Not measured. Such a report waited for up to one progress interval. |

The slower probes broke a test: between runs, a corrupt stream was not `degraded` within 2.5 s. The standby's own probe had been hiding
three waits in a row: for the owner's next state check, its next peer report, and the standby's state check. A probe's fault now
passes all three at once.

Polling has one cost. A progress report that a peer relays waits for that peer's next poll, at most one flush interval.

## Tried or considered, and rejected

| Option | Reason |
|---|---|
| Peer reports as a watermark plus exceptions | An owner shares one slot with each peer, so there is nothing to group. The cost is per message. |
| Progress reports as a watermark | Applying reports was 23% of the controllers' 0.5 cores, about 1% of a run's total. Building and sending them was 5% of a writer's time in a dump. |
| Fewer standby processes per owner | Peer reports are still 23% of a writer's time, and this would halve them. But it [lost data](leases-by-progress.md) on separate machines. |
| Huge pages for the heaps, by `MADV_COLLAPSE` | `mini`: 0.68 to 0.65 cores, within the noise, and it unshares the forked memory. |

The first guess for the slow look-back was duplicates, and the second was round trips. Neither limits it now. These are peak unsaved
ages of six look-backs each on `lab`, in seconds, with a window of at least 2 MiB unless stated.

| Variant | Ages |
|---|---|
| Unchanged; the host was busy in the last two | 0.73, 0.76, 0.80, 0.82, 1.43, 1.45 |
| A help delay of 2 s, which leaves 0.1 to 0.4% of duplicates | 0.68, 0.74, 0.76, 0.76, 0.86, 0.87 |
| A window of 1 MiB | 0.77, 0.80, 0.86, 0.88, 0.88, 1.04 |
| A backlog's appends skip the commit interval | 0.71, 0.78, 0.81, 0.86, 0.87, 0.88 |
| That, with 1 MiB | 0.68, 0.69, 0.73, 0.77, 0.85, 0.92 |
| That, with 4 MiB and reads of 3 s, which halves the batches | 0.64, 0.71, 0.77, 0.84, 0.88, 1.12 |

A look-back writes 1 GB, so 0.7 s is close to what the one disk allows.

## Against 0.2.0

[Performance](../docs/performance.md) has the last trials. Three earlier ones, before the window became 1 MiB and before the
first append of every takeover skipped the commit interval, gave these. A star marks a fault inside the look-back.

| Figure | Then | 0.2.0 |
|---|---|---|
| `rack-loss`, peak unsaved age | 0.24, 0.26, 1.30* s | 0.26, 0.26, 0.27 s |
| `rack-loss`, cores | 13.2, 14.1, 15.4 | 12.9, 13.4, 14.4 |
| `process-kill`, time to resume | 0.037, 0.040, 0.040* s | 0.016, 0.14*, 0.28* s |
| `process-kill`, cores | 13.3, 13.8, 14.5 | 11.9, 12.0, 12.9 |

`throughput` gave these rates in GB/s, in two alternating trials. A third of each exceeded a time limit of 75 s. One slot is slower in
both, and two trials do not show whether that is noise.

| Case | b2e14a3 | fa5aa5b |
|---|---|---|
| Six slots to the disk | 1.58, 1.56 | 1.46, 1.48 |
| One slot to the disk | 1.64, 1.62 | 1.67, 1.69 |
| Six slots to tmpfs | 2.24, 2.20 | 1.85, 2.25 |
| One slot to tmpfs | 1.94, 1.84 | 2.00, 2.16 |

## What stands in the way

- With no run, the controllers, etcd and the agents use 1.1 of the 3.2 cores. A writer's 12 ms per second go to heartbeats, progress
  reports, probes and pings, none above a fifth. Each of those intervals bounds how soon a fault is noticed.
- In a run, a writer still spends 4 ms per flush in 9 wake-ups, with a flat profile. Four fifths of it were outside the kernel, so
  compiling the writer's modules is the next large step. The measured interpreter was built without profile-guided optimization.
- Aligning all writers' timers was not repeated. Its prototype cost 30 ms of unsaved age.
