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

## Series 7: `rack-loss`, 2afd7fd and the release

All 40 trials passed their audit, lost nothing, moved no healthy slot and had no status error. The commits alternated in pairs of
trials, the release first. The wait was at most 0.9%.

| Commit | Peak age | Headroom | Resume | Readable | Controller cores | Cluster cores | Status p99 |
|---|---|---|---|---|---|---|---|
| 2afd7fd, median | .186 | 9.793 | .160 | .362 | .623 | 12.364 | .101 |
| 2afd7fd, worst | .868 | 4.393 | .483 | 1.143 | .759 | 14.268 | .786 |
| Release, median | .556 | 9.424 | .472 |  | .394 | 9.849 | .147 |
| Release, worst | .949 | 4.259 | .859 |  | .854 | 10.712 | .780 |

In the 18 trials of 2afd7fd with the fault after the look-back, the median peak age was 0.183 and the worst 0.769.
In the 14 trials of the release with the fault after the look-back, the median peak age was 0.547 and the worst 0.569.

Each cell has 2afd7fd's value, then the release's.

| Trial | Peak age | Headroom | Resume | Readable | Controller cores | Cluster cores | Status p99 |
|---|---|---|---|---|---|---|---|
| 1 | .651*, .564 | 4.393, 9.416 | .483, .479 | 1.143 | .759, .399 | 14.268, 9.896 | .786, .075 |
| 2 | .170, .541 | 9.810, 9.439 | .155, .478 | .149 | .671, .370 | 11.076, 10.712 | .074, .068 |
| 3 | .187, .768* | 9.793, 4.316 | .155, .667 | .897 | .607, .473 | 13.060, 9.935 | .777, .778 |
| 4 | .275, .543 | 9.705, 9.437 | .209, .448 | .257 | .661, .413 | 10.759, 10.126 | .065, .145 |
| 5 | .167, .541 | 9.813, 9.439 | .153, .465 | .371 | .546, .367 | 12.349, 9.878 | .083, .212 |
| 6 | .168, .548 | 9.812, 9.432 | .151, .484 | .244 | .530, .486 | 12.667, 10.349 | .052, .124 |
| 7 | .172, .530 | 9.808, 9.450 | .158, .456 | .368 | .630, .396 | 11.273, 9.543 | .125, .777 |
| 8 | .193, .555 | 9.787, 9.425 | .161, .465 | .387 | .556, .372 | 12.379, 9.633 | .086, .237 |
| 9 | .170, .949* | 9.810, 5.834 | .159, .556 | .350 | .638, .429 | 12.484, 9.667 | .081, .067 |
| 10 | .280, .543 | 9.700, 9.437 | .230, .453 | .237 | .499, .392 | 12.879, 9.883 | .143, .168 |
| 11 | .177, .834* | 9.803, 5.184 | .160, .516 | .255 | .686, .468 | 11.337, 9.621 | .051, .116 |
| 12 | .172, .818* | 9.808, 4.262 | .160, .770 | .261 | .698, .854 | 11.294, 9.555 | .119, .209 |
| 13 | .181, .546 | 9.799, 9.434 | .159, .453 | .415 | .637, .365 | 11.412, 10.105 | .105, .152 |
| 14 | .868*, .831* | 7.166, 4.314 | .180, .622 | .382 | .533, .422 | 13.719, 10.495 | .067, .104 |
| 15 | .261, .863* | 9.719, 4.259 | .214, .859 | .232 | .711, .000 | 10.917, 10.135 | .144, .780 |
| 16 | .200, .527 | 9.780, 9.453 | .160, .445 | .356 | .598, .353 | 13.093, 9.770 | .167, .204 |
| 17 | .253, .552 | 9.727, 9.428 | .232, .476 | .366 | .615, .385 | 12.970, 9.821 | .155, .139 |
| 18 | .186, .558 | 9.794, 9.422 | .159, .461 | .359 | .494, .338 | 12.078, 9.408 | .177, .091 |
| 19 | .769, .558 | 9.211, 9.422 | .174, .460 | .377 | .610, .466 | 13.057, 9.755 | .097, .149 |
| 20 | .180, .569 | 9.800, 9.411 | .158, .467 | .368 | .671, .383 | 11.497, 9.557 | .036, .052 |

In trial 19 of 2afd7fd, the fault came .774 after the alert and the peak .008 after the fault, so the failover did not cause it.
In the release's trial 15, the controller's cores were measured over only .004 s.

## Series 8: 2afd7fd, the release and Ray 2.61.0

In this series, 24 processes first wrote 2 GiB of memory each. Every runctl trial that finished passed its audit, lost nothing, moved no
healthy slot and had no status error.

| Benchmark | Peak age | Headroom | Resume | Readable | Controller cores | Cluster cores | Status p99 |
|---|---|---|---|---|---|---|---|
| `row-loss`, wait 11% | **Stopped after 220 s without a result** | | | | | | |
| `row-loss`, wait 9% | **Failed after 180 s** | | | | | | |
| Release, wait 0.5% 3.3% 0.4% | 3.564* 3.513 3.296 | 1.76 6.47 6.68 | 3.100 2.913 2.750 | | .813 .585 .455 | 19.8 17.4 18.2 | .62 .96 .24 |
| `no-control-rack-loss` | .173 .165 .168 | 9.807 9.815 9.812 | .156 .151 .158 | 31.2 31.2 31.3 | .68 .61 .61 | 8.8 8.4 8.5 | 3.45 3.40 3.83 |
| `peer-rack-loss`, 10 cores | .165 .164 .167 | 9.815 9.816 9.813 | .146 .158 .146 | .36 .14 .25 | .18 .20 .16 | 2.1 2.2 2.4 | .78 .77 .78 |

Neither `row-loss` trial of 2afd7fd reported an audit, so it is not known whether data was lost. The second waited 90 s after the fault
for a slot to become readable. Its last error was that no active controller answered `GetSlots` within 2 s, and that one API
server's TLS handshake timed out. Its logs had 2,041 warnings that a node went silent. The release's three trials, which alternated with
these, took 79, 90 and 85 s. After two failures, the third trial, the throttled controller and `transitions` on `large` were not run.

Tuned Ray alternated with `peer-rack-loss` on the same 10 cores: rack .442 .452 .463; one worker .024 .026 .023; no spurious restart.

| `transitions` on `lab` | Start, maximum | Stop, maximum | Alert | Status p99 | Peak age | Headroom |
|---|---|---|---|---|---|---|
| 2afd7fd | .530 .838 .457 | .723 .812 .878 | .422 .404 .404 | .113 .110 .115 | .810 .846 .830 | 4.56 4.57 4.58 |
| Release | .120 .122 .130 | .156 .273 .175 | .157 .164 .164 | .035 .027 .023 | .648 .585 .650 | 4.80 4.80 4.75 |

| Figure | Median, worst | The release's or Ray's |
|---|---|---|
| `row-loss`, peak age | **No result** | 3.513, 3.564 |
| `no-control-rack-loss`, peak age | .168, .173 | |
| `peer-rack-loss`, resume | .146, .158 | .452, .463 |
| Start | **.530, .838** | .122, .130 |
| Stop | **.812, .878** | .175, .273 |
| Alert | **.404, .422** | .164, .164 |
| Status p99 | **.113, .115** | .027, .035 |

## Series 9: 9f5537f and the release

These ran on the development machine, directly after the whole test suite and without its memory written first. The wait was not
measured. Every trial passed its audit, lost nothing and moved no healthy slot.

| Benchmark | Peak age | Headroom | Resume | Readable | Cluster cores |
|---|---|---|---|---|---|
| `leader-rack-loss` | 1.258* 0.265 1.438* 0.203 1.134* 0.200 | 5.93 9.72 5.78 9.78 4.18 9.78 | 0.439 0.246 0.718 0.179 0.873 0.175 | 1.33 1.18 1.11 1.24 1.28 1.37 | 16.0 15.2 17.3 15.3 16.0 15.8 |
| Release | 1.285* 2.246* 0.817 0.920 0.923 1.033 0.932 | 3.87 2.86 9.16 9.06 9.06 8.95 9.05 | 1.091 1.282 0.734 0.803 0.834 0.935 0.855 |  |  |
| `process-kill` | 1.096* 0.136 1.133* 0.132 1.221* 1.195* | 5.74 9.84 4.47 9.85 4.45 5.32 | 0.314 0.021 0.800 0.015 0.960 0.671 | 0.46 0.26 0.88 0.23 0.76 0.71 | 13.9 16.1 14.2 13.7 15.3 14.2 |
| Release | 1.180* 0.129 0.174 0.173 0.113 0.140 | 4.46 9.85 9.81 9.81 9.87 9.84 | 0.674 0.078 0.091 0.096 0.065 0.073 |  |  |
| `noise`, 2 minutes, 2.6% duplicates | 1.383 | 4.33 | | | |
