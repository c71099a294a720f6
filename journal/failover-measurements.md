# Failover with standbys, measured against the release

## Method

Each series ran on a new virtual machine with 32 AMD EPYC cores and one ext4 disk. It ran nothing else, but its host had other
tenants. Its first 24 GiB of memory were written beforehand. Each trial is `runctl bench NAME --trials 1 --json` with a new
random seed. There was no warm-up, and every trial is listed, in order. "Release" is commit 53c6a88, whose trials alternated
with the others.

The release has no `cluster_cores`. A wrapper around its command measured the same thing: the CPU time of the surviving
processes in the last 40% of the dump.

Times are seconds, and * marks a fault in the look-back. "Wait" is the time for which the virtual CPUs waited for the host's,
over the CPU time used. It was under 1% unless stated.

## Series 1: dc5edc9

| Benchmark | Peak age | Headroom | Resume | Readable | Controller cores | Cluster cores | Status p99 |
|---|---|---|---|---|---|---|---|
| `rack-loss`, wait 66% | **Failed** | | | | | | |
| `rack-loss` | .182 .880* | 9.80 4.16 | .150 .675 | .25 .97 | .66 .75 | 11.7 13.7 | 1.41 .98 |
| `row-loss` | **Failed** | | | | | | |

In both failures the benchmark waited 90 s after the fault, and its last error was that no active controller answered
`GetSlots` within 2 s. Neither reached its audit, so it is not known whether data was lost. In `rack-loss`, repair copies failed
with a broken pipe. In `row-loss`, term 6 ended because the lease reconciler had stalled.

`transitions`, the maximum of each of three trials: start .875 .588 .597, stop 1.394 1.069 .874, alert .575 .677 .638.
Status p99: 1.42 1.18 1.43.

## Series 2: 168c238 and the release

| Benchmark | Peak age | Headroom | Resume | Readable | Controller cores | Cluster cores | Status p99 |
|---|---|---|---|---|---|---|---|
| `rack-loss` | .721* .178 .250 | 4.99 9.80 9.73 | .291 .163 .195 | .24 .26 .47 | .74 .96 .82 | 14.3 13.7 15.6 | .40 .93 1.17 |
| Release | .825* .537 .575 | 5.88 9.44 9.41 | .517 .453 .474 | | .39 .38 .39 | 10.4 10.5 10.5 | .05 .05 .15 |
| `leader-rack-loss` | .256 .186 .181 | 9.72 9.79 9.80 | .182 .153 .160 | 1.35 1.12 1.23 | .80 .66 .86 | 14.7 13.3 13.0 | 1.71 1.77 1.24 |
| Release | .813 .789 .673 | 9.17 9.19 9.31 | .743 .702 .569 | | .39 .45 .44 | 10.4 10.2 10.5 | .79 .75 .70 |
| `process-kill` | .130 .125 .143 | 9.85 9.86 9.84 | .019 .015 .016 | .19 .20 .24 | .77 .79 .68 | 11.4 11.3 12.4 | 1.14 .78 .48 |
| Release | .191 .133 .129 | 9.79 9.85 9.85 | .092 .059 .067 | | .40 .36 .38 | 10.6 10.2 10.3 | .09 .10 .19 |
| `no-control-rack-loss` | .253 | 9.73 | .256 | 32.2 | .62 | 9.3 | 3.47 |
| `row-loss` | **Stopped after 230 s without a result** | | | | | | |

One `transitions` trial ran under py-spy, which pauses the controller for each sample (start 3.98, stop 3.03, alert .505).
Of 889 samples, `ProgressTable.handle_report` had 36% and `LogReconciler._reconcile_slot` 24%.

## Series 3: 310bce0 and Ray 2.61.0

| Benchmark | Result |
|---|---|
| `peer-rack-loss`, 10 cores | Resume .142 .148 .145; peak age .162 .165 .167; headroom 9.81 or more; readable .45 .12 .24 |
| Tuned Ray, alternating, 10 cores | Rack .439 .464 .448; one worker .028 .024 .027 |
| `noise`, 2 minutes | No move; 1.4% duplicates; peak age 1.41; headroom 4.40; 98 stalls, 21 of them rack partitions; 4 controller changes |
| `chaos --profile lab`, 100 faults, seed 2572702323 | **Failed:** 65 stream-seconds lost, 68 healthy moves, peak age 10.02, headroom -0.04. The listed losses were `ring_overrun`. 21 rack faults began in a control outage. |
| `row-loss` | **Failed** as in series 1 |

Just after that row's loss, readout processes used 21.6 cores, storage 2.4, agents 1.0 and front-ends 0.9, which is all of their 26.
The active controller used 0.9. Of its samples, 49% sent replies and 32% were in `ProgressTable.handle_report`. In a later
profile, `handle_report` had 61%, and `merge_extents` 24%.

## Series 4: 74a1c72

`chaos --profile lab` with the same seed, at a wait of 2%, **failed** again: eight slots lost 34 stream-seconds as `ring_overrun`.
The peak age was 16.5, no healthy slot moved, and one etcd member grew from 98 to 167 MB. For slot 505, in seconds of one minute:

| Time | Event |
|---|---|
| 38.3 | The owner in rack r8 and the standby in r6 get their leases. |
| 44 to 49 | The lost ticks |
| 45.6 | Rack r6's processes are killed. |
| 49.3 | Rack r8 loses power for 1.7 s. |
| 59.0 | The next owner and standby get their leases. |

One controller was active throughout. Moves at 40.6, 45.6 and 57.0 all answered that etcd had confirmed none of them, which
suggests that lease commits had stalled.

## Series 5: f70c3ec

The wait was 9 to 11% in these trials, and 3 to 20% in the comparisons.

| Benchmark | Result |
|---|---|
| `no-control-rack-loss` | Peak age .377 .437; headroom 9.60 9.54; resume .160 .180; readable 32.2 32.3. `cluster_cores` was 123 and 56, which is impossible on 32 cores. |
| `noise`, 2 minutes | No move; duplicates 1.3% 1.7%; peak age 1.41 1.03; headroom 4.51 4.33; 91 and 103 stalls; 8 controller changes each |
| `loaded-rack-loss --load 0.3` | 0.36 and 0.40 GB/s; peak age 2.26* 4.10*; headroom 3.87 3.04; readable .85 2.72 |

### Standby delay and nodeset size

Six copies of the source ran at the same time, each a `small` cluster on five cores of its own, with one seed per round. Each of
three rounds had one `rack-loss` and 20 s of `noise`. The copies differed in `Timing.standby_delay_s`, or in the node count in
`controller/slots/nodesets.py`. No trial lost data or moved a healthy slot. Bold trials failed the limit of 5% duplicates.

| Standby delay | Nodeset size | `rack-loss`, peak age | `noise`, peak age | `noise`, duplicates in % |
|---|---|---|---|---|
| 0.12 | 3 | .159 .156 .164 | .41 .73 1.33 | 4.4 4.5 **5.2** |
| 0.15, the default | 3, the default | .220 .271 .161 | .78 .60 1.90 | 2.7 **5.1** 2.9 |
| 0.3 | 3 | .313 .311 .344 | .95 .90 1.08 | 1.5 4.3 3.0 |
| 1.0 | 3 | 1.016 1.012 1.011 | 1.39 1.14 1.57 | 2.9 **5.6** 1.8 |
| 0.15 | 2 | .975 .710 .728 | .88 1.10 1.65 | **6.7 12.5 19.2** |
| 0.15 | 4 | .202 .347 .244 | .80 .72 .64 | 3.3 3.8 3.4 |

The peak age follows the delay, and a delay above the default saves no duplicates that three trials can show. A nodeset without
a spare node triples the median age and quadruples the duplicates. A second spare node gains nothing in a rack loss. A rack is a
quarter of `small`, and these `noise` trials were all dump, so their duplicates are not comparable with those of `lab`.

## Series 6: 2122931

This commit sends fewer commits after an etcd timeout. `chaos --profile lab` with the same seed, at a wait of 2%, had a peak age
of 6.33 and 3.37 of headroom. A seed does not replay exactly, so one trial does not prove that gain. The trial still **failed**:

- Slot 108 has 1.6 stream-seconds of `ring_overrun`, during a 2 s `frontend-down` of its module. The gap may only have the
  wrong reason; that was not verified.
- There were 87 healthy moves. The ten that were listed were observed within 2 s of a change of controller.
- One controller's open files grew from 28 to 289, its agent's from 26 to 230, and one etcd member from 102 to 171 MB.

## Not measured

No `chaos` trial had another seed. The release did not run `row-loss` or `transitions` in these series.
