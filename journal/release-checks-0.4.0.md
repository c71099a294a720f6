# Benchmarks and fault campaigns before release 0.4.0

Every trial is listed, in order. Each ran on a 32-core AMD EPYC virtual machine with one ext4 disk that ran nothing else, and each section may have had a different one. Steal time was at most 1% unless it is given.
Commands are `runctl bench NAME --trials 1 --seed S --json`. 0.3.1 is commit 21c2ec3b.

## One rack on `lab`

`rack-loss --profile lab --set dump.duration_s=20` took turns among commit 8d472633, 0.3.1 and the first version, accf395, with seeds 851 to 853. The faults came about 9, 4 and 2 s after the alert, and after the look-back was saved.
No finished trial lost data, moved a healthy slot or failed its audit. In the last two trials, steal time rose to 48 and 44%, and they have no result: 0.3.1 timed out waiting for a slot's data, and the first version's etcd did not record the alert.

| Figure | 8d472633 | 0.3.1 | accf395 |
|---|---|---|---|
| Peak unsaved age, s | 0.230, 0.218, 0.213 | 0.191, 0.199 | 0.780, 0.708 |
| Resume, s | 0.127, 0.155, 0.162 | 0.161, 0.154 | 0.708, 0.618 |
| Standbys promoted, s | 5.56, 3.38, 3.60 | 3.22, 3.56 | |
| Readable, s | 0.43, 1.08, 1.12 | 0.28, 1.02 | |
| The look-back's peak unsaved age, s | 0.69, 0.89, 0.86 | 0.84, 0.94 | 0.76, 0.70 |
| The look-back's least headroom, s | 4.65, 4.52, 4.55 | 4.53, 4.49 | 4.23, 4.29 |
| Duplicates | 0.8, 1.1, 1.1% | 0.4, 0.4% | |
| `cluster_cores` | 15.1, 12.1, 11.5 | 13.4, 12.7 | |
| `controller_cores` | 0.66, 0.74, 0.83 | 0.47, 0.50 | |
| Status p99, s | 0.04, 0.06, 0.12 | 0.06, 0.09 | 0.06, 0.10 |

The peak unsaved age is 19 and 39 ms above 0.3.1's, so "no slower" is missed, as is the median of 0.2 s. The busiest controller works harder, and the cores in a dump have not fallen.

## Chaos on `small` and `two-cells`

These four trials of 100 faults ran at the same time at commit 8d472633, on separate cores and one disk. Steal time was 34 to 41%.

| Profile | Cores | Seed | Peak unsaved age, s | Least headroom, s | Duplicates | Result |
|---|---|---|---|---|---|---|
| `small` | 6 | 861 | 2.50 | 2.93 | 15% | Passed |
| `small` | 6 | 862 | 2.73 | 3.38 | 9% | Passed |
| `small` | 6 | 863 | 4.35 | 2.49 | 13% | Passed |
| `two-cells` | 14 | 864 | | | | **No verdict.** No further fault was possible for 90 s, so it was not audited. |

**The trial on `two-cells` ended the same way alone on all 32 cores,** at commit f0b42fd8 with the same seed and no steal time. It used 9 cores on average, so the machine was not overloaded.
Its last actions were a rollback, a wipe, failing disks and a kill of one rack, and then a rolling restart.

A third trial, at commit 540bf01e, was traced, and was ended after 340 s and 97 faults for lack of time. It has no verdict either, but it shows the probable cause, which is in the benchmark.
A fault of several racks waits until an audit has found every damaged copy repaired. Audits took 12 to 25 s, and each is followed by a pause of three times its duration. So the schedule stood still for up to 55 s,
for much of which status had no condition. A slightly longer audit would exceed the timeout of 90 s. The four audits found no loss, and only the first found under-replicated ranges. This may also explain the first trial on `lab`, but not the other two.
An untested fix is to start an audit at once when the schedule waits only for it.

## Chaos on `lab`

**None of three trials of 100 faults passed, and data was lost.** All used seed 811, which does not replay exactly.

| Commit | Result |
|---|---|
| 30c7f9e2 | **No verdict.** No further fault was possible for 90 s, after a wipe and a power loss of a surface rack and a short pause of the controllers. The cause was not recorded. |
| a190e037 | **No verdict, and status reported lost data.** After 40 faults, the last among them a rollback, full disks and a power loss of one rack, the cluster did not recover. To see whether it ever would, this trial waited 120 s beyond the timeout. Slots "fit on no server", healthy storage nodes did not respond, and the cell often had no controller. Two audits, of 55 and 125 s, each found 3,721 under-replicated ranges. The machine used 30 cores on average. |
| 7c56ee19 | **0.46 slot-seconds lost** as `ring_overrun`. The peak unsaved age was 11.9 s, the least headroom -2.0 s, and 30% was saved twice. At least five `frontend_down` gaps of under 1 s were not explained by a fault, and the open files of two readout processes grew by 47 and 60. The audit passed, and none of 272 moves was healthy. |
| 0.3.1 | No loss, a peak of 2.7 s, 3.0 s of headroom and 6% duplicates. It failed only because a controller and an etcd member grew by 69 and 66 MiB. Its schedule has the same kinds of single fault, but no faults of several racks. |

So this is probably a regression, although 0.3.1 has only one trial, and the two did not alternate. The highest load average was 102 in the third trial, and 33 with 0.3.1.

The first guess was that the trial's own audits took the cores, but they run at niceness 19. The second was a saturated controller. Samples of the third trial, about 14 s apart, show that the writers took them:

| Faults so far | 13 | 34 | 40 | 55 | 71 | 85 | 100 |
|---|---|---|---|---|---|---|---|
| All cores | 23 | 24 | 27 | 27 | 28 | 27 | 30 |
| Readout | 12.0 | 13.5 | 17.4 | 17.8 | 18.1 | 17.9 | 20.7 |
| Storage | 6.2 | 6.6 | 5.8 | 5.8 | 6.0 | 5.6 | 5.3 |
| Controllers | 1.2 | 1.0 | 0.8 | 0.6 | 0.9 | 0.6 | 0.7 |

That fits [the overload that persists on shared cores](bugs/overload-persists-near-saturation.md). The writers were not profiled.

## Two racks on `lab`

`two-rack-loss` orphans 130 slots, and takes both writers from ten. No trial lost data, moved a healthy slot or failed its audit, and every dump was complete. The target of 3 s was met.

| Commit | Seed | Control plane | Between the faults, s | Second fault after the alert, s | Peak unsaved age, s | Resume, s | Least headroom, s | Duplicates |
|---|---|---|---|---|---|---|---|---|
| 30c7f9e2 | 821 | Working | 28.2 | 0.92 | 1.12 | 0.22 | 4.52 | 1.9% |
| 30c7f9e2 | 841 | Paused | 4.3 | 1.01 | 2.33 | 1.30 | 4.18 | 2.7% |
| 7c56ee19 | 822 | Working | 14.0 | 2.19 | 1.33 | 0.20 | 4.37 | 2.0% |
| 7c56ee19 | 842 | Paused | 24.1 | 0.08 | 1.24 | 1.14 | 3.76 | 2.2% |
| 7c56ee19 | 823 | Working | 3.3 | 0.72 | 1.65 | 0.91 | 4.54 | 3.6% |
| 7c56ee19 | 843 | Paused | 9.2 | 2.87 | 1.18 | 1.09 | 4.33 | 3.1% |
| 7c56ee19 | 824 | Working | 20.9 | 2.44 | 0.91 | 0.14 | 4.59 | 1.1% |
| 7c56ee19 | 844 | Paused | 8.1 | 2.28 | 1.38 | 1.00 | 4.23 | 2.6% |

## Starts and stops on `lab`

`transitions` at commit 30c7f9e2 alternated with 0.3.1, with seeds 801 to 803. All lost nothing and passed the audit. The first trial of 0.3.1 had 23% steal time. Stops take half as long as in 0.3.1, and the rest is unchanged.

| Seconds | 30c7f9e2 | 0.3.1 |
|---|---|---|
| Median start | 0.213, 0.189, 0.187 | 0.218, 0.204, 0.200 |
| Slowest start | 0.245, 0.213, 0.206 | 1.54, 0.278, 0.227 |
| Median stop | 0.219, 0.211, 0.210 | 0.557, 0.450, 0.476 |
| Slowest stop | 0.275, 0.252, 0.294 | 1.41, 0.529, 0.758 |
| Alert | 0.475, 0.467, 0.475 | 3.64, 0.492, 0.482 |
| Status p99 | 0.158, 0.362, 0.116 | 3.48, 0.231, 0.143 |

## The promise check on `lab`

At commit ed95369c, `python -m tests.promise_check RECORD --seed S --steps ...` ran 21 steps, on three clusters of seven each. No triggers were sent.

| Seed | Steps | Calls | Fragments | Result |
|---|---|---|---|---|
| 74101 | Failures of racks, owners and leaders, also without the control plane | 9,475 | 7.9 million | Passed, without a loss |
| 74102 | Failing and slow disks, a wiped archiver, and throttled processes | 6,882 | 5.2 million | **Failed `check_ring_headroom` 11 times,** first with -0.22 s in `kill_owner_while_all_disks_are_slow`, where resuming took 9.7 s. Nothing was lost. |
| 74103 | Starved controllers, front-end faults, control outages, exhausted capacity and a blackout | 9,324 | 5.1 million | Passed. The check accepted its losses, which were `frontend_down`, `no_capacity` and `ring_overrun`. |

## Triggers on `lab`

At commit f0b42fd8, every accepted trigger had a complete record. No trial lost a tick, moved a healthy slot or failed its audit.

| Seed | Steal time | Records | Reply p50; p99; p99 outside dumps, s | A dump's peak age without and with the flood, s | Least headroom, s | Result |
|---|---|---|---|---|---|---|
| 871 | 5% | 7,861 | 0.08; 2.13; 0.49 | 6.0, 4.9 | 2.31 | **Failed:** 607 triggers were refused as `expired` |
| 872 | 0.3% | 5,646 | 0.06; 1.88; 0.25 | 3.7, 3.8 | 2.66 | Passed |
| 873 | 0.8% | 5,797 | 0.05; 1.81; 0.60 | 3.6, 3.4 | 2.56 | Passed |

## High rates

Both benchmarks ran at commit f0b42fd8. All audits passed, and no healthy slot moved. `real-rate --storage checksum --fast-slots 4` offers 6.83 GB/s, and its figures are CPU ceilings.

| Seed | Saved, GB/s | CPU-s per GB: readout, storage, front-ends | Backlog at the takeover and at the end, s | Least headroom, s | Memory growth, MB | Result |
|---|---|---|---|---|---|---|
| 881 | 7.11 | 1.01, 0.99, 0.58 | 5.4, 1.4 | 3.70 | 164 | Passed |
| 882 | 6.43 | 1.14, 1.12, 0.67 | 6.2, 14.6 | -0.46 | 705 | **5.4 slot-seconds lost** |

In the second trial every kind of process cost 13% more per GB, the front-ends too, so the machine was probably slower. Four slots leave it no slack. The sizing in [Scale](../docs/scale.md#extrapolation-to-1-tbs) assumes 1.04 for readout, which that trial exceeds.

`loaded-rack-loss` lost nothing in five of five trials:

| Seed | 891 | 892 | 893 | 894 | 895 |
|---|---|---|---|---|---|
| Offered, MB/s | 199 | 179 | 196 | 313 | 215 |
| Peak unsaved age, s | 7.30 | 7.15 | 7.38 | 6.82 | 7.13 |
| Least headroom, s | 2.68 | 2.81 | 2.60 | 2.82 | 2.85 |

## Not run

- Six of the ten planned trials of `two-rack-loss` with the control plane, and six without.
- A third trial of `real-rate`, and a replacement for the third `rack-loss` of each older version.
- Chaos on `lab` after commit 7c56ee19, so without the later fixes of repair.
- The other failover benchmarks, `noise`, `slow-server`, `overload`, `throughput`, the archive and the commands. Their latest figures are [from earlier commits](earlier-figures.md).
