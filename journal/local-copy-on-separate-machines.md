# The local copy on 18 separate servers

## Question

On one machine every link is a memory copy, so the [local first copy](one-nodeset-per-process.md) could show only [its CPU time](local-copy.md). Two questions need separate machines:

1. Does it raise the rate that servers save when their links are the limit? A server then carries three bytes per saved byte instead of five, which would allow up to 167% of plain TCP with two remote copies.
2. Does a rack loss in the look-back at 95% of plain TCP's rate lose nothing, with and without the control plane, in three trials each? [At 85%](saturated-links-and-disks.md), one trial of four without it lost data.

The cluster is that of the earlier trials, so that the figures compare: six racks of three servers, nine machines for the front-ends and one for the control plane.

## Answers

1. **Yes: by 42%,** from 1.92 to 2.73 GB/s at the medians. Release 0.3.1 already used the local disk under load, and the gain over it is 9%, with overlapping ranges.
2. **Yes.** None of 13 audited trials at 95% lost a tick, six of them without the control plane. The least headroom was 3.5 s.

## Method

[Scale](../docs/scale.md#rack-loss-under-load-on-18-servers) has the layout and the command. `python -m tests.benchmarks.separate_machines.figures RECORD` prints a trial's phases and each server's usage.
All trials ran on one set of virtual machines. Their links are software tunnels that use the machines' own cores, so they are neither as fast nor as even as real ones, and one server's rate can be half of another's.

- **Plain TCP** has six streams per server, with Reno if the default is BBR, like the daemons. It is measured before every trial, for 8 s (5 s before most dumps of 20 s). The benchmark is new, so its percentages are not exactly those of the earlier trials.
- The **saturated rate** is the payload first saved from 3 to 13 s after the alert.
- **Bytes per saved byte** are the servers' interface counters during the dump, with headers, duplicates and repair. One local copy needs 1 sent and 2 received, and two remote ones 2 and 3.
- **The fault is SIGSTOP** for all processes of a rack, as in the earlier trials. No packet is dropped, and no unsynced write is lost.
- The audit reads the cluster's state, kills the servers, and then makes the digests, so repair cannot move data in between.

## Rack loss at 95% and above

Every row passed the audit, and moved no healthy slot. Rates are in GB/s. The seed selects the rack.

| Commit | Load | Control plane | Seed | Dump, s | Plain TCP | The same with a local copy | Saturated | Least headroom, s | Lost slot-s | Sent, received per byte | Duplicates |
|---|---|---|---|---|---|---|---|---|---|---|---|
| c2059ede | 95% | Working | 1 | 45 | 2.34 | 3.72 | 2.69 | 3.8 | 0 | 1.10, 2.13 | 2.2% |
| | | | 3 | 45 | 2.28 | 3.59 | 2.77 | 4.0 | 0 | 1.08, 2.11 | 1.7% |
| | | | 5 | 45 | 2.42 | 3.68 | 2.86 | 4.0 | 0 | 1.10, 2.13 | 2.4% |
| | | Frozen | 2 | 45 | 2.22 | 3.46 | 2.65 | 3.5 | 0 | 1.09, 2.12 | 2.3% |
| | | | 4 | 45 | 2.26 | 3.56 | 2.77 | 3.9 | 0 | 1.07, 2.10 | 1.8% |
| | | | 6 | 45 | 2.30 | 3.65 | 2.85 | 3.9 | 0 | 1.08, 2.11 | 2.4% |
| 06c80312 | 95% | Working | 1 | 60 | 2.50 | 4.04 | 2.69 | 3.8 | 0 | 1.18, 2.23 | 3.7% |
| | | | 3 | 45 | 2.22 | 3.68 | 2.71 | 3.5 | 0 | 1.09, 2.12 | 1.9% |
| | | | 5 | 45 | 2.34 | 3.81 | 2.69 | 3.6 | 0 | 1.09, 2.13 | 2.4% |
| | | | 2 | 45 | 2.07 | 3.42 | 2.54 | 3.7 | 0 | 1.12, 2.16 | 2.3% |
| | | Frozen | 2 | 45 | 2.43 | 3.95 | 2.79 | 3.6 | 0 | 1.08, 2.11 | 2.1% |
| | | | 4 | 45 | 2.18 | 3.55 | 2.64 | 3.8 | 0 | 1.08, 2.11 | 1.8% |
| | | | 6 | 45 | 2.38 | 3.63 | 2.84 | 3.9 | 0 | 1.09, 2.12 | 2.0% |
| c8738810 | 105% | Working | 5 | 40 | 2.39 | 3.62 | 2.92 | 3.9 | 0 | 1.13, 2.18 | 4.0% |
| | 115% | Working | 7 | 35 | 2.46 | 4.03 | 2.78 | 3.1 | 0 | 1.15, 2.22 | 5.7% |
| 06c80312 | 115% | Frozen | 7 | 35 | 2.36 | 3.78 | 2.55 | 0.8 | 0 | 1.13, 2.19 | 4.7% |
| | 130% | Frozen | 8 | 30 | 2.25 | 3.62 | 2.56 | **-0.7** | **2.5** | 1.15, 2.23 | 6.2% |

**The first trial filled its disks,** so the later dumps are shorter than the earlier method's 60 s. Eight of the 15 disks were full at its end. The servers then sent 1.6 bytes per saved one, the rate
fell to 1.9 GB/s, and the lag rose from 0.2 to 1.6 s. So a full local disk costs a writer the whole gain, and a cluster that relies on that gain needs its dump reserve.

**The loss at 130% is an overload.** The cluster saved 2.5 to 2.8 GB/s of the 2.92 offered, and the median lag rose steadily to 9.4 s. Seven slots overran, and each gap was recorded as `ring_overrun`.
No server was left behind: the least headroom of each was between -0.7 and 0.6 s. At 115% the saturated rate was below the load too, so that load has no margin. The worst slot of the trial with 0.8 s was on a front-end with 33% steal time.

## What the local copy gains

Dumps of 20 s at 95%, with the control plane, not audited. Each cell has seeds 4, 5 and 6. For seeds 5 and 6 the variants took turns; seed 4's first two rows ran ten minutes before its last two.
"Two remote copies" is 06c80312 with `NodesetSelector.local_nodes` empty, and with the writer's own server ranked last for its nodeset.

| Variant | Saturated, GB/s | Of plain TCP, % | Least headroom, s | Lost slot-s | Sent per byte | Received | CPU-s per GB |
|---|---|---|---|---|---|---|---|
| Two remote copies | 1.96, 1.92, 1.92 | 86, 82, 79 | 1.6, 0.9, **-0.5** | 0, 0, **0.06** | 2.14 to 2.19 | 3.18 to 3.23 | 4.5 |
| 0.3.1 (07bf5224): the local disk is a spare | 2.37, 2.67, 2.50 | 99, 112, 102 | 3.4, 4.1, 4.1 | 0 | 1.32 to 1.36 | 2.38 to 2.43 | 3.5 to 3.8 |
| 06c80312: the local disk is first | 2.73, 2.65, 2.91 | 116, 107, 124 | 3.3, 2.5, 4.2 | 0 | 1.15 to 1.17 | 2.20 to 2.23 | 3.2 to 3.5 |
| That, with `CLAIM_S` at 0.6 instead of 0.3 (not kept) | 2.43, 2.67, 2.68 | 100, 108, 110 | 2.8, 2.1, 3.1 | 0 | 1.25 to 1.28 | 2.32 to 2.37 | 3.5 to 3.8 |

Plain TCP itself gains 51 to 76% from a local copy. Without one, 95% is more than the daemons save, so that variant's backlog grew throughout, and a longer dump would have lost more.

**The headroom is no better than 0.3.1's here,** and was worse in two of three pairs. The worst slot of the trial with 2.5 s was on a front-end with 29% steal time, and that of the one with 3.3 s on a server with 15%. Three trials cannot separate
the versions. So these trials do not show that the new writer was needed for 95%: 0.3.1 also lost nothing, in short dumps with a control plane.

**Not explained.** In two of these twelve trials, one of 0.3.1 and one with the larger window, 0.14 and 0.44 slot-seconds were in no save trace, although the dump was complete. In the second, both ranges were in flight on one writer while its leases were
replaced, so the fence probably found them. Those trials had no audit, so that is not verified. No audited trial had such a range.

## Where the time goes

The six trials of c2059ede. A machine is one of the 15 surviving servers. Times are in seconds, as *half / 90% / last*, each the median of three trials, with the worst trial's last in brackets.
This is the full size of the question, but 0.2% of the detector's rate.

| Phase | Limit | How the limit is counted | With the control plane | Without |
|---|---|---|---|---|
| First save, from the alert | 0.01 | Two round trips and a disk write | 0.22 / 0.29 / 0.32 (0.36) | 0.47 / 0.57 / 0.58 (0.62) |
| Each orphan's next save, from the fault | 0.16 | That, and the standby's delay | 0.36 / 0.49 / 0.56 (0.66) | 0.40 / 0.60 / 0.68 (0.77) |
| Look-back saved, from the alert | 3.0 to 3.1 | Its bytes over plain TCP's rate with a local copy | 4.7 / 5.0 / 5.1 (5.6) | 4.8 / 5.1 / 5.2 (5.2) |
| Last save with an unsaved age over 1 s | 5.9 to 6.6 | 4 s of data over that rate's excess over the load | 18.6 / 19.1 / 19.3 (22.2) | 18.4 / 19.4 / 21.2 (45.9) |
| **Alert to last save** | 45.01 | The dump's length | 45.13 / 45.23 / 45.27 (45.32) | 45.14 / 45.23 / 45.33 (45.89) |

What the servers did until 90% had finished, in percent, as the range of the six trials' means. The first four columns are shares of the 4 cores. The others are shares of the time with such a request in flight, and overlap.

| Phase | Readout | Storage | Other CPU time, mostly the tunnels | Idle | Ring read | Append | Disk write |
|---|---|---|---|---|---|---|---|
| First save, with the control plane | 13 to 14 | 7 to 8 | 28 to 29 | 50 to 51 | 79 to 89 | 56 to 61 | 22 to 26 |
| First save, without | 7 to 8 | 5 | 17 to 19 | 68 to 70 | 43 to 47 | 34 to 38 | 14 |
| Failover | 11 to 12 | 7 to 9 | 36 to 38 | 41 to 43 | 76 to 85 | 89 to 95 | 29 to 35 |
| Look-back | 9 to 11 | 7 to 8 | 36 to 39 | 42 to 47 | 73 to 78 | 89 to 95 | 29 to 32 |
| Catching up | 8 to 9 | 6 to 7 | 38 to 40 | 44 to 47 | 73 to 78 | 95 to 98 | 28 to 30 |
| Whole dump | 6 to 7 | 5 to 6 | 34 to 37 | 50 to 54 | 61 to 68 | 82 to 89 | 23 to 27 |

| Single request, ms | Typical | Slowest 1% |
|---|---|---|
| Ring read | 42 to 50 | 245 to 282 |
| Append | 22 to 29 | 426 to 461 |
| Disk write | 4 to 5 | 23 to 45 |
| Unsaved age in the last 10 s | 160 to 200 | 440 to 560 |

**The servers wait for their links.** An append is in flight nearly all the time, the disks are idle for 70% of it, and the tunnels use over twice the CPU time of the daemons. The front-ends' machines were 69 to 86% idle.

**The last ones had more work.** In five trials of six, the last server of the look-back had 1.25 to 1.6 times the mean load after the fault, and in three it was also one of the two slowest. The tail is at most 0.3 s, because standbys help. The 45.9 s
is one fragment with an age of 1.1 s, from a front-end with 17% steal time. Without the control plane, the first save is later by the 0.25 s for which an API server waits for etcd.

## What stands in the way

The saturated rate is 72 to 78% of plain TCP with a local copy. That is within twice the limit, but the load leaves so little excess that catching up takes three times its limit.

- **Extra bytes** explain about a tenth: while saturated, the servers carry 3.2 to 3.4 bytes per saved byte instead of 3. They are duplicates, and batches whose copies are both remote.
- **Wrong guess: the window is too small,** because the machines are half idle. Doubling it gained nothing, and more bytes crossed the links.
- **Wrong guess: one remote node at a time limits a writer.** Plain TCP with a local copy carried 3.5, 4.1 and 4.4 GB/s with six sources and four sinks per server, and 3.4, 4.0 and 3.8 with one of each.
- **A single connection may cost most of the rest.** With one stream per server instead of six, it carried 3.2, 3.4 and 3.2. A writer adds connections only from 16 MiB of queue on (`MIN_STRIPING_QUEUE_BYTES`). A lower threshold is the next thing to try.
- **Without a controller the disks fill unevenly:** 7.7 to 20.4 GB in one trial, and 8.0 to 22.5 in another, against at worst 9.2 to 17.2 with one. Probably the writers that listed the failed rack each take their next node, which nothing balances.
