# What the fixes of 0.3.1 cost a failover

`runctl bench rack-loss --trials 1` on `lab`, alone on a 32-core AMD EPYC virtual machine, alternated three times between eb3f2df and
96667ce. That commit has most of the fixes, but not the queries' budget in the work queue or the triggers' CPU priority. Each trial had its
own seed. None lost data or moved a healthy slot, and all passed the audit. In the third pair, the peak was the look-back's own.

| Figure | eb3f2df | 96667ce |
|---|---|---|
| Peak unsaved age | 0.28, 0.19, 0.94 s | 0.22, 0.20, 0.99 s |
| Promotion | 3.9, 4.0, 3.6 s | 4.1, 4.0, 3.7 s |
| Status p99 | 0.57, 0.07, 0.10 s | 0.07, 0.78, 0.24 s |
| Cores of the cluster | 14.8, 14.9, 14.8 | 14.4, 13.9, 14.5 |
| Cores of the controller | 0.49, 0.52, 0.40 | 0.55, 0.51, 0.48 |

Three trials show no difference. The costs are in availability: more commands wait or are refused without evidence. Each bug's file names its own.

With `--set dump.duration_s=100`, three further pairs alternated with d9b29e1, which had the queries' budget that was
[undone](bugs/slot-queries-starve-in-failover.md) afterwards. Again none lost data or moved a healthy slot, and all passed the audit.

| Figure | eb3f2df | d9b29e1 |
|---|---|---|
| Peak unsaved age | 0.28, 0.21, 0.20 s | 0.24, 0.21, 0.24 s |
| Settlement | 1.1, 1.0, 1.0 s | 1.4, 1.4, 1.4 s |
| Cores of the cluster | 12.4, 12.4, 12.8 | 12.8, 12.6, 12.8 |

Settlement took about 0.35 s longer. Its cause was not examined.

## After nearly all fixes

The same method, with a0e72685. Every finished trial lost nothing, moved no healthy slot and passed the audit. Each commit ran its own harness.

| Figure | eb3f2df | a0e72685 |
|---|---|---|
| Peak unsaved age | 0.21, 0.24, 0.21 s | 0.28, 1.18, 1.24 s |
| The look-back's own peak | 1.24, 0.78, 0.79 s | 1.35, 1.18, 1.24 s |
| Promotion | 4.3, 3.8, 3.9 s | 3.3, 3.3, 3.6 s |
| Status p99 | 0.13, 0.06, 0.07 s | 0.58, 0.08, 0.39 s |
| Settlement | 6.0, 4.6, 5.0 s | 13.2, 3.5, 5.2 s |
| Cores of the cluster | 14.1, 13.0, 12.0 | 15.8, 14.7, 16.5 |
| The virtual CPUs' wait for the host | 22, 1, 1 s | 203, 6, 17 s |

In the last two trials of a0e72685, the fault fell in the look-back. That commit used more cores and had a later look-back in every pair. Its host was also
busier in every pair, so these trials cannot tell a cost from noise. With a dump of 100 s, one trial of a0e72685 finished before the time for the benchmark ran out:
a peak of 0.36 s, settlement in 1.6 s and 12.7 cores, against 0.28 and 0.20 s, 1.1 and 1.2 s, and 12.9 and 11.6 cores in two of eb3f2df.

## Chaos on two cells

`runctl bench chaos --profile two-cells --faults 100`, alternated three times between eb3f2df and f152be35 on a 32-core AMD EPYC virtual machine that ran nothing else.
Each run had seeds 1, 2 and 3 at once, on ten cores each. Cores and memory were sampled once a second. The figures are the median and the range of nine trials.

| Figure | eb3f2df | f152be35 |
|---|---|---|
| Trials with an unexpected loss, a healthy move or a failed audit | 0 | 0 |
| Trials in which etcd grew by over 64 MiB | 9 | 7 |
| Peak unsaved age | 3.6 s (2.6 to 4.7) | 3.1 s (2.2 to 4.4) |
| Cores of the cluster | 6.8 (6.4 to 7.0) | 6.6 (6.1 to 7.2) |
| Cores of the controllers | 2.0 (1.9 to 2.1) | 1.8 (1.7 to 2.0) |
| Peak memory of an etcd member | 266 MiB (214 to 392) | 232 MiB (203 to 299) |

No cost shows, and no gain: the ranges overlap, and each commit draws its own faults from a seed.
