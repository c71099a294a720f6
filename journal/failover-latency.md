# Failover latency on `lab`

## Roofline

| Step | Seconds |
|---|---|
| The oldest unsaved fragment's age at the fault: one flush interval | up to 0.10 |
| Detection: a 0.25 s stall, lost heartbeats and scheduling slack | 0.38 |
| Grant, fence, tail copy and chain change: four syncs in series | about 0.03 |
| Total | 0.51 |

A fault inside the look-back is different. Look-back data ages from the alert's acceptance, and this one disk needs about
0.5 s for its 1 GB. A rack lost at 0.45 s cannot be replaced before 0.45 + 0.41 s, whatever the software does.

## Changes, in order

Most rows have few trials, because the machine was seldom idle. Only the gRPC row is three alternating pairs.

| Change | Evidence |
|---|---|
| Consecutive slots per process, so that they share a front-end request | Front-end CPU fell from 1.7 cores to 0.6 to 1.0 (one run before, five after). |
| Read a backlog in steps that acknowledgements pace | Alert to first acknowledgement fell from 0.65 to 0.79 s (six trials) to 0.13 and 0.14 s. The look-back's least headroom rose from 4.3 to 4.8 s. |
| Read through etcd's Raft log | `leader-rack-loss` fell from 6.09 to 0.97 s, one trial each. See `reads-after-an-election.md`. |
| One grant per rack; a 0.25 s append timeout; a cached spare-capacity check; ignoring a dead writer's late appends | Measured only together. Resume: 0.852, 0.715, 0.934 s before; 0.708, 0.689, 0.652 s after. |
| gRPC for commits and watches, together with the 40 ms read path below | A 300-key commit costs etcd 8 to 12 ms of CPU instead of 39 to 46. End to end, no proven gain: resume 1.059 (a cold machine), 0.593, 0.642 s before; 0.598, 0.644, 0.624 s after. |
| The simulation keeps a fifth of the cores for servers with a control role | Peak 0.83 s without and 0.64 s with, one trial each. This changes the simulation, not the product: the controller was preempted by the processes that its own messages woke. |

In that last trial, in seconds from the fault: last owner silent 0.39, assignments received 0.43, segments recovered 0.48,
tails copied 0.48, chains committed 0.55. The final commits are the largest remaining step.

## Against the baseline

Alternating three times with commit bb03940. The baseline's six `rack-loss` trials gave 0.798, 0.697, 0.743, 0.712, 0.694
and 0.751 s, none with its fault in the look-back. The 17 comparable trials of bb03940 gave 0.591 to 0.693 s, and the four
with a fault in the first 0.61 s gave 0.775, 0.788, 1.034 and 1.216 s. Part of the gain is the simulation's core division.

## What went wrong

- Reading everything through the Raft log made `status` wait for syncs behind the look-back: p99 rose from 0.12 to 0.35 s.
- Trying etcd's read path for 40 ms first then broke the demo on 2 cores. Each abandoned read cost a TLS handshake and
  started fast probes, so all reads stayed slow, and etcd used 0.8 of a core while idle. Slower probes alone did not help.
  With a 0.2 s limit, and 5 s on the log after one late read, etcd uses 0.25 of a core in a dump.
- Flattening the nested transaction saved only a tenth of etcd's CPU time, so it stays nested.

## Not finished

- Four of 21 `leader-rack-loss` trials resumed after 3.75 to 3.83 s instead of about 0.75 s. The constant suggests one of the
  3 s timeouts (the watch's, a chain call's, or a connection's), but that is a guess.
- `noise` moves slots (`noise.md`), so these timers are not validated. One untested suspect is the benchmark's own save
  trace, which a readout process writes to the shared disk from its event loop.
- Ray was tried beside `peer-rack-loss` only on 8-core machines, where it aborted or timed out in all nine attempts. There
  `runctl` resumed in 0.433 to 0.569 s, median 0.470.
