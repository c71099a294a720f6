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
[undone](bug-slot-queries-starve-in-failover.md) afterwards. Again none lost data or moved a healthy slot, and all passed the audit.

| Figure | eb3f2df | d9b29e1 |
|---|---|---|
| Peak unsaved age | 0.28, 0.21, 0.20 s | 0.24, 0.21, 0.24 s |
| Settlement | 1.1, 1.0, 1.0 s | 1.4, 1.4, 1.4 s |
| Cores of the cluster | 12.4, 12.4, 12.8 | 12.8, 12.6, 12.8 |

Settlement took about 0.35 s longer. Its cause was not examined.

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
