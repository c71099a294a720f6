# Figures of earlier commits

This record has the figures that the manual listed until release 0.4.0, and that later measurements or a later design superseded. [Performance](../docs/performance.md) has the current ones.
Unless a section says otherwise, each is from `runctl bench NAME --json` on a 32-core AMD EPYC virtual machine with one ext4 disk. "Release" is 0.1.0, commit 53c6a88, in as many
alternating trials. Bold figures missed the targets of their time.

## Commit c2059ede beside 0.3.1

Three alternating trials each, at commits c2059ede and 21c2ec3b, with `S` from 701 to 703:

```sh
runctl bench rack-loss --profile lab --trials 1 --seed S --set dump.duration_s=20 --json
```

None lost data or moved a healthy slot, and all passed the audit. The faults came 9.4, 4.8 and 2.4 s after the alert, all after the look-back was saved.
The first two rows are from 4 s of the same clusters, as `python -m runctl.sim.bench.cores` measures them. **0.4.0 uses fewer cores, and its peak unsaved age is 8 to 18 ms higher.**

| Figure | 0.4.0 | 0.3.1 |
|---|---|---|
| Cores without a run | 2.8, 2.5, 2.9 | 3.8, 3.8, 3.2 |
| Cores in a run | 7.1, 6.7, 7.0 | 9.2, 9.8, 8.5 |
| `cluster_cores` | 15.9, 12.8, 13.0 | 14.1, 15.2, 13.6 |
| Peak unsaved age | 0.244, 0.232, 0.243 s | 0.226, 0.217, 0.235 s |
| `settle_s` | 2.8, 1.4, 2.1 s | 1.6, 1.6, 1.7 s |
| `duplicate_fraction` | 1.1, 0.8, 0.9% | 0.6, 0.9, 0.7% |

The journal has [where a dump's time goes](where-the-time-goes.md), also at rates that this machine cannot save.

## Starting and stopping

Three trials of `runctl bench transitions` on `lab`, with ten runs each, at commit 68346c57, whose API servers forwarded a schedule 0.75 s later than they do now. In the first, the host was busy.

| Figure | Target | 0.4.0 |
|---|---|---|
| Slowest start | 0.2 s | **0.31, 0.23, 0.23 s** |
| Slowest stop | 0.35 s | **0.58**, 0.29, 0.23 s |
| `status_p99_s`, which includes an alert | 0.1 s | **1.13, 0.41, 0.15 s** |

Both grow in a longer series. In one trial of `python -m runctl.sim.bench.control_load lab`, the slowest of 100 starts took **0.48 s**, and the slowest stop **0.77 s**. In its dump with a rack loss, the p99 of
`/slots` with 50 clients was 0.81 s, and that of status **1.35 s**. On one machine, `large` [does not become healthy](large-cluster.md#at-commit-68346c57), so it starts no run.

## Release 0.3.0 beside 0.2.0

Four alternating trials each on `lab`, at commit b2e14a3, in their order. The host was busy in the last two: the third timed out for
both versions, so a dash is a trial without a result, and the fourth disturbed 0.2.0 more. Every finished failover passed the audit,
lost nothing and moved no healthy slot. A star marks the one fault inside a look-back.

| Benchmark | Figure | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| [Cores](../docs/benchmarks.md#other-instruments), without polling clients | No run | 2.2 | **3.2, 3.2, 4.3, 4.0** | 3.9, 4.2, 4.8, 5.4 |
| | A run | 6.4 | **8.7, 9.0, 12.8, 10.3** | 8.5, 8.5, 12.2, 11.8 |
| | A dump | | 10.6, 11.2, 19.1, 12.3 | 10.7, 10.4, 14.1, 13.6 |
| `rack-loss` | Peak unsaved age | Within 10% of 0.2.0 | 0.19, **0.27**, -, 0.35 s | 0.18, 0.18, 2.9*, 0.50 s |
| | `cluster_cores` | 9.8 | **12.7, 14.9, -, 14.5** | 11.6, 12.6, 13.9, 14.0 |
| | The look-back's peak unsaved age | | 0.82, 0.98, -, 1.3 s | 0.72, 0.83, 2.8, 1.7 s |
| `process-kill` | Time to resume | Within 10% of 0.2.0 | 0.020, 0.020, -, 0.023 s | 0.020, 0.024, -, 0.033 s |

The [journal](data-path-cpu.md) has the profile and earlier trials.

The next figures are from three alternating trials at commit 694328f, with dumps of 20 s in `rack-loss` and 5 s in `transitions`. The host
was busy in 0.3.0's first trial and in the second of 0.2.0. No trial lost data or moved a healthy slot.

| Benchmark | Figure | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| `rack-loss` | Peak unsaved age | Within 10% of 0.2.0 | **0.60**, 0.23, 0.20 s | 0.30, 0.32, 0.26 s |
| `transitions` | Start, each trial's maximum | 0.15 s | **0.47, 0.25, 0.20 s** | 0.81, 1.9, 1.2 s |
| | Stop, each trial's maximum | 0.3 s | **1.1, 0.78, 0.95 s** | 0.87, 3.1, 2.2 s |
| | Alert | 0.2 s | **1.5, 0.79, 0.61 s** | 0.41, 0.58, 0.50 s |
| | Status, each trial's p99 | 0.03 s | **1.4, 0.99, 0.10 s** | 0.09, 0.49, 0.20 s |

Release 0.3.0's start includes the writers' confirmation.
The [journal](route-by-progress.md#real-clusters) has single trials of `slow-server`, `process-kill`,
`loaded-rack-loss`, `overload` and `noise`. On one machine, 0.3.0 has [not started a run](cells.md#what-stands-in-the-way-on-large) on `large`.

## Failures

| Benchmark | Target | Result | Commits |
|---|---|---|---|
| `row-loss` on `large`, which sets `flush_interval_s: 0.5` | A third of the release's peak unsaved age | **Neither of 2 trials finished,** so it is not known whether they lost data. The release passed all 3, with a median of 3.5 s. One machine's cores [do not suffice](cpu-overload.md) for 960 writers with standbys. | 2afd7fd |
| `chaos --profile lab`, 3 trials of 100 faults | No violation | No loss or healthy move, and a peak unsaved age of 6.1 s. **Two trials failed another check:** three daemons grew by up to 76 MB, and `degraded` came over 3.1 s after a stall. | 564d1cb, ae6080c |

## Failover

A dump on `lab` carries 110 MB/s, its run included.

| Benchmark | Figure | Target | Median | Worst | Release's median, worst | Least ring headroom | Readable, worst | Trials | Commit |
|---|---|---|---|---|---|---|---|---|---|
| `rack-loss` | Peak unsaved age | Half of the release's median | 0.19 s | 0.87 s | 0.56 s, 0.95 s | 4.4 s | 1.1 s | 20 | 2afd7fd |
| | `cluster_cores` | The release's | **12.4** | 14.3 | 9.8, 10.7 | | | | |
| | `controller_cores` | | 0.62 | 0.76 | 0.39, 0.85 | | | | |
| `leader-rack-loss` | Peak unsaved age | At most 20% above `rack-loss` | **0.7 s** | 1.4 s | 0.93 s, 2.2 s | 4.2 s | 1.4 s | 6 | 9f5537f |
| `no-control-rack-loss` | Peak unsaved age | The same | 0.17 s | 0.17 s | | 9.8 s | 31 s | 3 | 2afd7fd |
| `process-kill` | Time to resume | Half of the release's median | **0.49 s** | 0.96 s | 0.085 s, 0.67 s | 4.4 s | 0.88 s | 6 | 9f5537f |
| `peer-rack-loss` | Time to resume | Half of Ray's median | 0.146 s | 0.158 s | | 9.8 s | 0.36 s | 3 | 2afd7fd |
| | Tuned Ray 2.61, alternating with it | | 0.452 s | 0.463 s | | | | 3 | |
| `noise --duration 2m` | Slots moved | 0 | 0 | | | 4.3 s | | 1 | 9f5537f |
| | Duplicate bytes | 5% | 2.6% | | | | | | |
| `transitions` | Start, each trial's maximum | 0.25 s | **0.53 s** | 0.84 s | 0.12 s, 0.13 s | 4.6 s | | 3 | 2afd7fd |
| | Stop, each trial's maximum | 0.5 s | **0.81 s** | 0.88 s | 0.18 s, 0.27 s | | | | |
| | Alert | 0.25 s | **0.40 s** | 0.42 s | 0.16 s, 0.16 s | | | | |
| | Status, each trial's p99 | 0.05 s | **0.11 s** | 0.12 s | 0.027 s, 0.035 s | | | | |

- Each trial in this table passed its audit, lost nothing and moved no healthy slot.
- A look-back's data ages from the alert, so a fault in it gives a higher figure. Without those trials, the medians are
  0.18 s against the release's 0.55 s in `rack-loss` (18 and 14 trials), 0.2 s against 0.92 s in `leader-rack-loss` (3 and 5 trials), and
  0.018 s against 0.078 s in `process-kill` (2 and 5 trials).
- Run commands, alerts and status are slower than in the release, which meets those targets on this machine.
- In `no-control-rack-loss`, the data becomes readable only after the control plane's 30 s pause.
- The trials of 9f5537f ran on another machine of the same type. For the others, the machine's memory was written once beforehand.
  The simulation [keeps some cores](../docs/simulation.md) for the control plane.
- `transitions` has not been measured on `large`, nor `row-loss` with a throttled controller.

## Data path

These are the drains of `throughput` at commit b490e48: medians of three audited trials that alternated with the release's. Each
percentage refers to a relay of plain threads in the same run. For the tmpfs rows, which are CPU ceilings, its sinks discard the data, and
for six slots it has eight threads. The [journal](data-path.md) has every trial, and the reasons for the misses.

| Case | Target | Result | Release |
|---|---|---|---|
| One slot to the disk | 90% | 1.44 GB/s, 103% | 0.81 GB/s, 59% |
| One slot to tmpfs | 67% | **1.89 GB/s, 57%** | 0.82 GB/s, 27% |
| The same with fragments of up to 4 MiB instead of 1 | | 2.37 GB/s, 70% | |
| Six slots of one process to tmpfs | 84% | **1.66 GB/s, 35%** | 1.01 GB/s, 23% |
| The same with `readout_process_count: 6` | 84% | **3.15 GB/s, 74%** | |
| Readout CPU time per GB over the relay's, one slot | 1.15 | 1.08 | 1.04 |
| The same with six slots of one process | 1.15 | **1.44** | 0.99 |

## Under load

In these earlier commits, a measured roofline was the disk's burst rate, and the default load was 0.7.
Each row is one trial of commit 0846925, which passed its audit and moved no healthy slot. This disk slows to about 0.2 GB/s of payload
after a few seconds at its roofline. An imposed roofline limits the disks to a steady rate. The [journal](overload.md) has the details.

| Benchmark | Target | Roofline | Result |
|---|---|---|---|
| `loaded-rack-loss` | No loss, 4 s of headroom | 0.65 GB/s | No loss, 4.4 s |
| | | 1.05 GB/s | **0.4 slot-seconds lost** after the disk slowed; 4.1 s in the look-back |
| | | 0.4 GB/s, imposed | No loss, **3.3 s** |
| `overload` | 85% of the roofline saved | 0.96 GB/s | **37%**, as the disk slowed; `degraded` 3.4 s before the first loss |
| `overload`, with a dump of 10 s | | 0.2 GB/s, imposed | **80%**; `degraded` 4.3 s before the first loss |
| `chaos --load 0.3 --faults 40` | No violation | 1.02 GB/s | No loss, but **a storage node grew by 86 MB** |

These trials are from commit ead2592, on `lab` on an idle machine, with dumps of 10 s. Each passed its audit and moved no healthy slot.
They did not alternate with a release.

| Benchmark | Target | Result |
|---|---|---|
| `loaded-rack-loss --roofline 400000000` | No loss, 4 s of headroom | No loss, **2.7 s** |
| `overload --roofline 200000000` | 90% saved | **89, 88%**; `degraded` 4.2 and 2.6 s before the first loss |

The next trials alternated with 0.2.0, on a machine with a load average of 120 to 250. The
[journal](saturated-links-and-disks.md) has the details.

| Benchmark | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|
| `loaded-rack-loss --roofline 400000000` | 4 s of headroom | **2.4, 2.4 s** by the save traces; both trials then timed out waiting for the controllers | 1.1, -10.5 s |
| `overload --profile small --roofline 80000000 --set dump.duration_s=10` | 90% saved | **78, 78, 79%** | 60, 69% |
| | `degraded` before the first loss | By **-0.1, -3.0** and 1.4 s | By 2.7 and 3.4 s |

After a rack's loss in a dump at 60% load, repair reached 67 to 72% of the remaining disks' imposed write rate in four of six trials on `small`. The other two, with
the shared machine's load average above 230, reached **28 and 31%**. `tests/cluster/storage/measure_repair.py` measures it.

## Archive, `verify` and `export`

`python -m runctl.sim.bench.archive --directory /dev/shm` measures these on 12 underground servers. The data is on tmpfs, so they
are CPU ceilings. Times are medians of three that alternated with the release's. The [journal](archive-throughput.md)
has every trial, and the reasons for the misses.

| Figure | Target | Result | Release | Commit |
|---|---|---|---|---|
| A 1 GB dump of 600 slots, from its completion to two copies | | 2.6 s | 30 s | 35f17a8 |
| Each archiver's rate while busy, in one trial | 500 MB/s | **296 to 325 MB/s,** on all six | 61 and 90 MB/s, on two | 35f17a8, with one task per archiver |
| `export` of that dump | A quarter of the release's | **1.7 s** | 4.9 s | 35f17a8 |
| `verify` of a 5 s run of 6,000 slots | The same | 4.5 s | 18.5 s | 5924bd1 |
| `export` of that run | The same | 3.9 s | 23.3 s | 5924bd1 |

On one shared disk, the six archivers together store 1.0 GB/s, about 90% of its rate. On `large` with all its servers, one `verify`
of the run took 4.1 s, and one `export` 3.5 s.

## Commands

Medians of three calls, in seconds from process start to exit, from `python -m runctl.sim.bench.commands PROFILE` at commit
1cdda48.

| Command | `small` | `lab` | `large` |
|---|---|---|---|
| Boot, once | 3.6 | 5.1 | 32 |
| `status` | 0.39 | 0.42 | 0.42 |
| `get slots` | 0.39 | 0.50 | 1.2 |
| `apply` of a change | 0.48 | 0.53 | 1.4 |
| `run start` | 0.41 | 0.54 | 1.3 |
| `get runs` with 10,000 runs | 0.97 | 1.1 | 1.1 |

## An upgrade and two rack losses on 25 servers

These trials used the [separate machines](../docs/scale.md#hardware-and-method). Each server had its own machine: 18 for readout and storage in six racks, three for the control plane, and four archivers. Commit
53c6a88 was installed as in [Deployment](../docs/deployment.md), took two runs and a dump, and was upgraded to 0ba9ad5 by the
[changelog's steps](../CHANGELOG.md), except that etcd was kept. It was healthy 23 s after its start. The exports, 1.9 GB, were equal.

That cluster then took two dumps of 20 s at 600 MB/s, or 28% of [plain TCP](../docs/scale.md#rack-loss-under-load-on-18-servers), each during a run. A
rack lost power within 1 s of each alert. Both trials passed the audit, and no healthy slot moved.

| Control plane | Lost from the dump | The dump's least ring headroom | Lost from the run | Reply to the alert |
|---|---|---|---|---|
| Working | 0 | 3.5 s | 0 | 0.06 s |
| Cut off from 3 s before the alert until 30 s after it | 0 | 3.3 s | **160 slot-seconds**, as `storage_full` | 1.6 s |

In the second dump, three of the 15 remaining disks reached their dump reserve, and no alarm had preceded that. Without a controller, a
writer has only its nodeset. The trial precedes the [nodesets that list nodes with space](../docs/data-path.md#choosing-the-copyset), and has not been repeated.

## A storage server fails while the controllers are paused

On 18 separate servers, at commit ccc5c9a, in a run and a dump of 30 s at 20% of plain TCP, all controllers were paused for 20 s.
A server that read four slots and stored eight others lost power 3 s into the pause. In one trial no tick was lost, only those
four slots moved when the controllers returned, and the audit passed. Their peak unsaved age was 0.95 s. The least headroom was 3.5 s,
in the look-back on a slow machine.
