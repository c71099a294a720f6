# Where a dump's time goes

A record, at commit e42acea4, whose data path is that of 0.3.1. It precedes any speed work, and is to be repeated after each big change.

## Method

```sh
python -m runctl.sim.bench.breakdown lab                                                       # A
python -m runctl.sim.bench.breakdown lab --bytes-per-s 5e8 --dump-s 20 --fault-s 0.5           # B
python -m runctl.sim.bench.breakdown lab --bytes-per-s 1e9 --dump-s 12 --fault-s 0.5           # C
python -m runctl.sim.bench.breakdown lab --bytes-per-s 2e9 --dump-s 6 --fault-s 0.5 --directory /dev/shm   # D
```

The job is a dump in a run, during which the fullest rack loses power. `lab` has the full count of servers (140), slots (600) and processes,
with uneven traffic. **It is not the full data rate:** that is 1 TB/s, and D offers 0.2% of it. All servers share one otherwise idle virtual
machine with 32 EPYC cores and one disk. The four cases took turns, three times, with seeds 1 to 3. Cells give the range of the three trials.
All twelve audits passed, so each loss was recorded exactly. **D is on tmpfs, so it is a CPU ceiling.** B to D are short, which flatters them.

The limit for moving bytes is a relay of four plain threads to two syncing sinks, measured after each trial: 0.98 to 1.17 GB/s on the disk and
3.0 to 3.2 GB/s on tmpfs. **On the disk that is mostly a burst rate** (point 4 below), so the table's limits for the last saves of B and C cannot be reached.
The limit for a latency is one ring read and one disk write at the medians of A, 5 ms. The limit for CPU time is 0.78 s
per GB: two receive copies, two checksums, two direct writes and one send, each measured alone on another machine.

## The table

A "machine" is a readout server: 98 survive, and 66 of them take over slots. Times are in seconds, as *half / 90% / last*, each the median of the trials,
with the worst trial's last in brackets.

| | A: 0.1 GB/s, 100 s | B: 0.5 GB/s, 20 s | C: 1 GB/s, 12 s | D: 2 GB/s, 6 s, tmpfs |
|---|---|---|---|---|
| Rack loss, after the alert | 20 s | 0.5 s | 0.5 s | 0.5 s |
| **Alert to last save** | 100.06 | 28.7 to 35.5 | 23.2 to 30.7 | 14.0 to 20.2 |
| Its limit: the dump's length, or its bytes over the relay's rate | 100.005 | 20.005 | 15 to 17 | 7.0 to 7.4 |
| The same, estimated from the disk's burst and sustained rate | 100.005 | 37 | 56 | |
| **Lost, in slot-seconds** | 0 | **151 to 2,348** | **2,220 to 2,918** | **0.1 to 659** |
| Least ring headroom | 4.2 to 4.5 | -7.8 to -10.3 | -7.1 to -11.8 | -0.4 to -6.3 |
| Phase 1: first save, from the alert (limit 0.005) | 0.41 / 0.51 / 0.59 (0.82) | 0.51 / 0.79 / 1.23 (1.26) | 0.49 / 0.73 / 1.09 (1.19) | 0.47 / 0.73 / 1.47 (1.56) |
| Phase 2: look-back saved, from the alert | 0.95 / 1.01 / 1.04 (1.55) | 3.32 / 3.60 / 3.76 (3.80) | 9.95 / 10.9 / 11.2 (15.0) | 6.05 / 6.96 / 8.04 (8.08) |
| Its limit | 0.46 | 2.5 | 4.7 | 3.3 |
| Phase 3: orphans save data from after the fault (limit 0.005 in A) | 0.12 / 0.16 / 0.16 (0.21) | 3.00 / 3.38 / 3.48 (3.49) | 9.36 / 10.4 / 11.0 (14.7) | 6.77 / 7.17 / 7.65 (7.77) |
| Phase 4: last save, from the dump's end | 0.05 / 0.06 / 0.06 (0.06) | 13.2 / 13.5 / 13.7 (15.5) | 16.1 / 16.7 / 17.4 (18.7) | 9.52 / 9.75 / 9.78 (14.2) |
| The dump is settled, from its end | 1.4 to 1.5 | 17 to 29 | 24 to 37 | 20 to 26 |
| Cores in use, all processes | 11.8 to 12.9 | 18.9 to 21.6 | 22.5 to 26.4 | 30.1 to 30.3 |
| Cores at the limit, for the offered rate | 0.09 | 0.4 | 0.8 | 1.6, plus the writes to tmpfs |

Single requests in the dump's second half, in milliseconds, as *typical / slowest 1%*, each the median of the trials:

| | A | B | C | D |
|---|---|---|---|---|
| A fragment's unsaved age | 112 / 130 | 14,200 / 17,100 | 15,500 / 18,100 | 9,000 / 10,200 |
| Ring read | 2 / 5 | 3 / 21 | 5 / 109 | 18 / 121 |
| Append | 15 / 30 | 450 / 9,130 | 769 / 8,520 | 135 / 1,008 |
| Disk write and sync | 3 / 10 | 183 / 337 | 94 / 327 | 41 / 150 |

What the processes did up to the 90%, in percent of the time, as the median of the trials. *Computing* is user time. *Sending* is kernel time,
which for a writer is nearly all sockets, and for a storage node includes submitting writes. *Core* is the event loop's wait for a core. The columns
overlap, because a process computes while its requests are in flight. A writer with none in flight waits for the schedule or its flush timer.

| Case and phase | Writers: computing / sending / core | Writers: read / append / neither in flight | Storage: computing / sending / core | Storage: on disk |
|---|---|---|---|---|
| A, first save | 10 / 3 / 38 | 35 / 53 / 24 | 15 / 8 / 50 | 66 |
| A, look-back | 11 / 2 / 30 | 31 / 79 / 11 | 18 / 7 / 44 | 81 |
| A, failover | 6 / 2 / 5 | 6 / 29 / 66 | 14 / 5 / 12 | 27 |
| A, second half | 5 / 1 / 3 | 2 / 21 / 77 | 13 / 4 / 7 | 17 |
| A, end | 8 / 2 / 7 | 27 / 66 / 15 | 17 / 6 / 13 | 32 |
| B, look-back | 13 / 3 / 21 | 22 / 94 / 3 | 19 / 8 / 42 | 92 |
| B, second half | 9 / 2 / 5 | 4 / 100 / 0 | 9 / 4 / 11 | 99 |
| C, look-back | 13 / 2 / 12 | 12 / 98 / 1 | 13 / 6 / 23 | 96 |
| C, end | 18 / 2 / 18 | 14 / 100 / 0 | 10 / 4 / 29 | 96 |
| D, look-back | 15 / 4 / 37 | 48 / 94 / 1 | 17 / 20 / 72 | 86 |
| D, end | 18 / 3 / 50 | 62 / 100 / 0 | 15 / 18 / 75 | 86 |

## Why the last ones were last

The tail is short: from the 90% to the last is at most 14% of a look-back. So spreading or repeating the slow servers' work would gain little.

| Case | The last server | Cause |
|---|---|---|
| A | In two of three look-backs it had a busy slot, so 1.9 times the median load, and waited for a core 45 to 51% of the time. | More work, on shared cores |
| B, C | In all six look-backs but one it had 0.7 to 1.0 times the median load, and an append in flight like all others. | Waiting for the one disk |
| D | In all three look-backs it had 1.9 times the median load, and waited for a core 41 to 65% of the time. | More work, on full cores |

Phase 1 has the only long tail, about half of its time in D. Its last server waited for a core 11 to 65% of the time. What else delayed it was not measured.
In B to D, the orphans are no later than the other slots: phase 3 is the time that any slot needs to clear its look-back.

## What stands in the way

1. **At a low rate, machines wait, for timers.** A steady writer has nothing in flight for 77% of the time, so the unsaved age is the flush interval. The failover is the
   standby's timeout. An append takes five times its disk write. None of that loses data, and shorter timers would raise the fixed cost.
2. **Under load, machines are busy, with bookkeeping.** In D, 98 writers spend 15 to 18 cores in user code for 1.0 to 1.6 GB/s, and only 3 to 4 in the kernel. The whole
   cluster needs 19 to 31 CPU-seconds per GB. So at the full count of slots the cost is per pass and per batch, not per byte: one large slot needs only 2.2.
   The remedy is less work per writer, with one decision per group of slots.
3. **A backlog costs CPU time by itself.** In the second half of B, a writer waits for the disk and computes twice as much as in A. In C it is three times as much.
4. **The disk's burst rate is not its rate.** B offers half of the relay's rate, saves its look-back at 0.7 GB/s, and then falls behind: a write that took 3 ms takes 180,
   with every node on disk 99% of the time. Over the whole trial it saves 0.28 to 0.42 GB/s.
   One later trial measured the disk alone, on another machine of this type. After 20 s of rest, 8 threads wrote 4 MiB blocks with `O_DIRECT`, each followed by `fdatasync`, for 30 s:

   | Seconds | GB/s in each 2 s |
   |---|---|
   | 0 to 2 | 4.33 |
   | 2 to 20 | 0.47, 0.45, 0.45, 0.48, 0.45, 0.47, 0.45, 0.51, 0.47 |
   | 20 to 30, from about when the threads overwrote their files | 0.80, 0.72, 0.74, 0.52, 0.64 |

   So the disk takes a burst of about 8 GB, and then 0.47 GB/s of new blocks. With two copies, that is **about 4 GB of payload, and then 0.23 GB/s**. A offers less than half of that rate,
   B twice as much, and C four times. At those figures, B's 12.5 GB need about 37 s and C's 17 GB about 56 s, which the rings cannot bridge. The trials ended sooner, because they lost
   data and the disk's rate varies. So B and C measure the disk, and less CPU time would not remove their losses.

## Wrong guesses

- We expected B to pass, because `bench loaded-rack-loss` passes at 30% of the relay's rate. That test's dump lasts 3 s, and fits into the disk's burst.
- We expected the successors of the lost rack to form the tail. They were last in 3 of 12 look-backs, although they are two thirds of the servers.

## Repeated at commit 7645dc0b

One trial of `python -m runctl.sim.bench.breakdown lab --dump-s 12 --fault-s 4`, with seed 1, on an otherwise idle machine of the same type.
It has A's rate, but a shorter dump and an earlier fault. B to D were not repeated. The units are those above.

| Phase | Half / 90% / last | Writers: computing / sending / core | Writers: read / append / neither in flight | Storage: computing / sending / core | Storage: on disk |
|---|---|---|---|---|---|
| First save | 0.35 / 0.41 / 0.49 | 11 / 2 / 36 | 39 / 49 / 23 | 17 / 7 / 44 | 64 |
| Look-back | 0.81 / 0.89 / 0.90 | 12 / 2 / 26 | 30 / 78 / 10 | 17 / 7 / 38 | 80 |
| Failover | 0.13 / 0.16 / 0.17 | 6 / 1 / 5 | 5 / 26 / 69 | 12 / 4 / 8 | 28 |
| Second half | | 6 / 1 / 3 | 3 / 21 / 76 | 16 / 5 / 5 | 18 |
| End | 0.04 / 0.05 / 0.06 | 6 / 1 / 5 | 25 / 65 / 18 | 11 / 6 / 8 | 27 |

In the second half, the unsaved age was 112 / 138 ms, a ring read 2 / 7, an append 16 / 37 and a disk write 3 / 11. The trial saved 1.7 GB with 3% duplicates
and 4.5 s of headroom, lost nothing and passed the audit. The last server of the look-back had 2.2 times the median load, and waited for a core 43% of the time.

The profile is close to A's: at this rate, writers still wait for timers. The first save and the look-back are about 0.1 s earlier, which one trial does not establish.
**Two figures are worse: 13.6 cores against 11.8 to 12.9, and 4.1 s to settle against 1.4 to 1.5.** The shorter dump may explain part of that, but
[`rack-loss` beside 0.3.1](earlier-figures.md#commit-c2059ede-beside-031), with equal dumps, is also worse in both. The cause was not measured.

In the first pair of that comparison, the virtual CPUs waited for the host for 69 s (0.4.0) and 171 s (0.3.1), against at most 1.2 s in the other trials.
It replaces an earlier comparison with the same seeds, at commit 9be0dd9c, whose third fault fell in the look-back:

| Figure | 9be0dd9c | 0.3.1 |
|---|---|---|
| Peak unsaved age | 0.24, 0.23, 1.06 s | 0.28, 0.21, 1.17 s |
| `settle_s` | 9.0, 4.6, 3.6 s | 7.5, 3.9, 4.4 s |
| `status_p99_s` | 0.26, 0.20, 0.78 s | 0.10, 0.48, 0.78 s |
| `cluster_cores` | 15.5, 15.3, 15.7 | 14.1, 15.7, 16.9 |

## Repeated at commit c2059ede

This is after [the flush in phase and the steady plan](flush-in-phase.md), and with rarer reports to the controllers. The machine was idle, and its host withheld at most 0.2 cores.

### Beside 0.3.1

Three alternating trials with 21c2ec3b, on one interpreter, of `runctl bench rack-loss --profile lab --trials 1 --seed S --set dump.duration_s=20`, with `S` from 701 to 703.
Before each trial's own run, a script measured the same cluster for 4 s without a run and for 4 s in one, as `python -m runctl.sim.bench.cores` does.
All six lost nothing, moved no healthy slot and passed the audit. The faults came 9.4, 4.8 and 2.4 s after the alert, so none was inside a look-back.

| | c2059ede | 0.3.1 | Ratio of the medians | Target |
|---|---|---|---|---|
| Cores, no run | 2.82, 2.46, 2.86 | 3.84, 3.75, 3.20 | **75%** | 55% |
| Cores, a run | 7.07, 6.67, 7.03 | 9.15, 9.80, 8.48 | **77%** | 50% |
| `cluster_cores` in `rack-loss` | 15.9, 12.8, 13.0 | 14.1, 15.2, 13.6 | **92%**, and the ranges overlap | 60% |
| Peak unsaved age | 0.244, 0.232, 0.243 s | 0.226, 0.217, 0.235 s | **108%** | 0.2 s |
| `resume_s` | 0.15, 0.18, 0.17 | 0.18, 0.17, 0.18 | | |
| The look-back's peak unsaved age | 0.97, 0.93, 0.97 s | 0.84, 0.94, 0.89 s | 109% | |
| `settle_s` | 2.8, 1.4, 2.1 | 1.6, 1.6, 1.7 | | |
| Duplicates | 1.1, 0.8, 0.9% | 0.6, 0.9, 0.7% | | |

**The peak unsaved age is 8 to 18 ms higher in each pair.** The writers' burst on shared cores is the probable cause, but no trial ran this commit out of phase.

Median cores by kind of process, as this commit / 0.3.1. The last row is the dump's last 8 s, with 50 clients polling status.

| | Writers | Storage | Front-ends | Controllers | etcd | API servers |
|---|---|---|---|---|---|---|
| No run | 1.06 / 1.61 | 0.21 / 0.29 | 0.29 / 0.26 | 0.53 / 0.69 | 0.34 / 0.40 | 0.07 / 0.09 |
| A run | 3.96 / 4.64 | 1.17 / 2.19 | 0.64 / 0.78 | 0.51 / 0.67 | 0.32 / 0.39 | 0.06 / 0.09 |
| After the rack loss | 5.70 / 6.00 | 2.90 / 3.18 | 1.19 / 1.28 | 1.25 / 1.19 | 0.88 / 1.22 | 0.36 / 0.51 |

Half of a run's cores would leave the writers 1.5. Storage's gain nearly vanishes after a rack loss. That window includes the new leases, fences and repair, whose shares we did not measure.
The first trial's window began before its slots were promoted.

### The table

One trial of `python -m runctl.sim.bench.breakdown lab --dump-s 12 --fault-s 4`, with seed 1. The units and the limits are those of A above: 0.005 s for a first save or a failover, and 0.46 s for the look-back.

| Phase | Half / 90% / last | Writers: computing / sending / core | Writers: read / append / neither in flight | Storage: computing / sending / core | Storage: on disk |
|---|---|---|---|---|---|
| First save | 0.36 / 0.41 / 0.46 | 10 / 2 / 35 | 51 / 61 / 14 | 12 / 6 / 39 | 67 |
| Look-back | 0.89 / 0.96 / 0.99 | 11 / 2 / 28 | 37 / 83 / 6 | 16 / 6 / 36 | 82 |
| Failover | 0.17 / 0.18 / 0.19 | 8 / 1 / 11 | 22 / 40 / 49 | 11 / 2 / 13 | 33 |
| Second half | | 7 / 1 / 6 | 12 / 22 / 68 | 16 / 4 / 8 | 15 |
| End | 0.06 / 0.08 / 0.08 | 10 / 1 / 13 | 45 / 63 / 16 | 15 / 6 / 18 | 33 |

In the second half, the unsaved age was 115 / 141 ms, a ring read 9 / 23, an append 17 / 36 and a disk write 5 / 17. The trial saved 1.7 GB with 1% duplicates and 4.5 s of headroom,
lost nothing and passed the audit. It used 14.0 cores and settled after 4.9 s. The last server of the look-back had 2.3 times the median load, and waited for a core 45% of the time.

Writers still wait for timers most of the time. The shared phase shows in the ring reads, which take 9 ms instead of 2, and in twice the wait for a core. **This trial's cores and its time to settle are no
better than at 7645dc0b.** Its second half contains the promotions, 3 s after the fault, so it does not show a steady dump.
