# Failover latency on `lab`

**Status:** superseded by [save-first](save-first.md). No save waits for either now.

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

## Later changes

| Change | Evidence |
|---|---|
| No election backoff when the active controller's whole server is silent | It explains the four of 21 `leader-rack-loss` trials that took 3 s longer: moving the leaders beforehand had made short terms. The guess had been one of the 3 s timeouts. None of 20 later trials had that delay. |
| etcd syncs its database every 2 s, not every 100 ms | Two pairs with debug logging: 0.786 and 0.750 s before, 0.752 and 0.729 s after. |
| A fence reads the tail during its sync | Not measured by itself. |
| A fence's reads share one thread and file descriptor | No gain: 0.621 to 0.682 s before (b7055e7, three undisturbed trials) and 0.616 to 0.703 s after (1cdda48, six). |
| A shorter timeout for a whole rack | 0.637 to 0.563 s at the median, and the roofline falls to 0.42 s. See `rack-timeout.md`. |

A trace after the last change, with debug logging: rack silent 0.30, assignments received 0.37, segments recovered 0.43, tails
copied 0.48, chains committed 0.57. The controller's one event loop and etcd's syncs on the shared disk take most of that.

## A series on a contended host

Commit e8b81b7 alternated with the baseline. "Wait" is the time for which the virtual CPUs waited for the host's, over the
CPU time used. Figures are peak unsaved ages in seconds, and * marks a fault in the look-back. No trial lost data or moved a
healthy slot.

| Round | Baseline, wait | Baseline `rack-loss` | Wait | `rack-loss` | `leader-rack-loss` |
|---|---|---|---|---|---|
| 1 | 120% | 14.8 (its fault missed the dump), 28.2 | 59% | 1.70 6.77 .79 1.19 1.01 .89 1.58* | 1.16 1.16 1.71* 1.40 1.50 1.05 1.60 |
| 2 | 1% | .82 .88 | 17% | .71 .81 .65 .73 .62 .58 1.27* | .91 .84 .85 .78 .77 1.17 1.35 |
| 3 | 19% | 1.11 1.12 | 8% | 1.04* .65 .60 .67 1.07* 1.01* | 1.07* .85 1.68* 1.07 1.10 .89 |

| Round | `process-kill`, time to resume | `peer-rack-loss`, time to resume | Ray 2.61.0, in the baseline's turn |
|---|---|---|---|
| 1 | .112 .068 .105 .102 .068 .107 .451* | .468 .473 | .652 .573 |
| 2 | .181* .120 .209 .202 .260 .321 .144 | .369 .370 | .453 .440 |
| 3 | Not run | .391* .382 | .484 .455 |

## Commit 8005f22

The virtual CPUs waited for under 1% of their CPU time. No trial lost data or moved a healthy slot.

| Benchmark | Peak unsaved age, s |
|---|---|
| `rack-loss` | .671 .568 1.031* .651 1.002* .656 .575 .577 .630 .622 .548 .638 .560 .576 .581 .908* .557 .588 .551 .927* |
| `leader-rack-loss` | .854 .816 1.041 1.351* .771 1.432* |

## Commit a996ec1

The virtual CPUs waited for under 0.5% of their CPU time. No trial lost data or moved a healthy slot. These did not alternate
with 8005f22, so the differences are not proven gains.

| Benchmark | Seconds |
|---|---|
| `rack-loss` | .653 .607* .539 .606 .623 .563 .570 .896* .879* .551 .545 .829* .954* .548 .560 .561 .582 .571 .582 .563 |
| `leader-rack-loss` | 1.301* 1.229* 1.402* 1.088* .931 .883 .881 .979 1.265* .784 .789 .724 .786 .706 .791 .775 .863 .775 .795 .710 |
| `process-kill`, time to resume | .055 .045 .043 .047 .170* .054 .071 .465* .045 .061 .107 .062 .533* .060 .060 .074 .051 .048 .295* .055 |

## What stands in the way

- **`rack-loss` in the look-back:** see the roofline. Only a faster disk, or one disk per server, shortens that window. The
  benchmark's 5 s dump puts about a fifth of its faults there; a real dump would put under 1%. During a look-back the disk
  wrote about 1.8 GB/s with 50 to 80 requests queued. Twenty raw writers of new files reached 1.8 and 2.2 GB/s, and preallocation
  did not help. Overwriting old blocks reached 2.8 and 3.6 GB/s, but a new cluster has none.
- **`leader-rack-loss`:** etcd's election takes 0.25 to 0.5 s, twice that after a split vote, and the controller's term and
  the takeover follow it in series. A shorter election timeout would not tolerate a 250 ms stall.
- **`process-kill`:** the exit is reported after 10 to 16 ms, and four syncs follow in series, at 6 to 45 ms each on a disk
  that all servers share. Ray resumes in 0.028 s, but makes nothing durable.
- **`peer-rack-loss`:** 0.137 s beyond the stall tolerance against Ray's 0.220 s, where half would be 0.110 s. Detection takes
  0.035 s of that, and the same four syncs take most of the rest.
