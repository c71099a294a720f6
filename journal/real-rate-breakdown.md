# Where the time goes at the real rate

At commit c2059ede, on a quiet virtual machine with 32 CPUs of a Zen 3 EPYC. **The disks keep only checksums or are tmpfs, so every figure is a CPU ceiling.**
Four slots of 1.7 GB/s keep up for 100 s through a rack loss. **Five and six do not, and lose data.** [memory-bandwidth](memory-bandwidth.md) has the limit's measurement and each change's gain.

## The table

`python -m runctl.sim.bench.breakdown real-rate --dump-s 12`, one trial. The rack of all six slots fails 0.26 s after the alert. A "machine" is one of the six readout processes that took over.
The limit is the 10.9 GB/s that plain processes reach with the same copies and checksums, on another host of the same kind. The dump is 173 GB, of which **142 GB were saved and 19 slot-seconds lost.** Duplicates were 14%, and the audit passed.

| Phase, in seconds | Limit | Half / 90% / last | Writers: computing / sending / waiting for a core, % | Writers: read / append / neither in flight, % | Storage: computing / sending / waiting for a core / on disk, % |
|---|---|---|---|---|---|
| First save, from the alert | 0.27: the fault and one transfer | 0.48 / 0.60 / 0.60 | 23 / 24 / 11 | 38 / 33 / 56 | 16 / 10 / 10 / 17 |
| Look-back decided, from the alert | 4.7: 51 GB at the limit | 8.3 / 9.1 / 9.1 | 38 / 57 / 35 | 87 / 92 / 4 | 28 / 19 / 19 / 40 |
| Data from after the fault saved, from the fault | 4.7 | 8.5 / 9.2 / 9.2 | 38 / 58 / 36 | 89 / 94 / 1 | 29 / 19 / 20 / 40 |
| Last save, from the dump's end | 3.9 | 10.1 / 10.2 / 10.2 | 36 / 46 / 42 | 93 / 94 / 0 | 28 / 18 / 22 / 43 |
| **Alert to last save** | 15.9 | 22.2, without the lost ticks | | | |

| Requests in the second half, ms | Typical | Slowest 1% |
|---|---|---|
| Ring read | 39 | 377 |
| Append | 48 | 384 |
| Checksum disk's write | 11 | 72 |
| Unsaved age | 10,200 | 10,500 |

The tail is short: the last writer had the same load as the others, and ended when its data left the ring. The cluster used 23 cores.

`perf` divided the 32 CPUs like this in a trial of six slots without a fault or help, at 8.1 GB/s, shortly before the running checksum. "Other" is mostly the network stack and wake-ups.

| Cores | All | Checksums | Receive copy | Python | Other |
|---|---|---|---|---|---|
| Storage | 8.5 | 2.8, about two thirds of it the disk's | 1.7 | 1.6 | 2.4 |
| Readout | 9.0 | 0.8 | 1.7 | 2.3 | 4.2 |
| Front-ends | 3.3 | | | 0.9 | 2.4 |
| Controllers, etcd, API, the benchmark | 2.6 | | | | |
| Idle | 7.9 | | | | |

## All trials

Each has a rack loss in the look-back, passed its audit and moved no healthy slot.

| Case | GB/s | CPU-s per GB (the disk's part) | Duplicates | Lost, slot-s | Least headroom, s | Backlog at the takeover, at most, at the end, s | Slow slots' peak age, s |
|---|---|---|---|---|---|---|---|
| 5 slots, 12 s | 6.4 | 2.41 (0.35) | 15% | **1.8** | -0.6 | 5.5, 8.6, **8.6** | 1.55 |
| 4 slots, 100 s | 7.2 | 1.85 (0.29) | 0 | 0 | 3.1 | 5.6, 6.3, 0.2 | 0.75 |
| 2 slots on tmpfs; ring 4 s, look-back 2 s, dump 8 s | 3.8 | 2.42 | 0 | 0 | 1.6 | 2.4, 2.4, 1.2 | 0.43 |
| | 3.6 | 2.56 | 1% | 0 | 1.3 | 2.5, 2.6, 1.9 | 0.36 |
| | 3.6 | 2.39 | 0 | 0 | 1.4 | 2.5, 2.5, 1.9 | 0.35 |

Two unaudited trials on another host preceded the running checksum. Five slots saved 7.9 GB/s for 15 s, with 1% duplicates and 2.9 s of headroom, and their backlog grew to 6.5 s. Four slots cost 1.04 CPU-seconds
per GB in readout and 0.78 in storage, which `config check` uses, against 0.91 and 0.65 above. We did not find out whether the host or a later commit made five slots worse. Four got better.

In the dump of 100 s, the daemon that grew most was a storage node. Its peaks in the eight parts of the dump were 641, 605, 605, 59, 510, 656, 658 and 740 MB. So it frees its buffers when its writer leaves it.
The last rise is two buffers. One trial does not show that it ends there.

| Without a fault, alternating with 07bf5224 | New | 0.3.1 |
|---|---|---|
| CPU-s per GB less the checksum disk's, one slot of 1.7 GB/s | 1.06, 1.09, 1.08 | 2.19, 2.42, 2.32 |
| Six slots of 0.28 GB/s | 2.32, 2.37, 2.26 | 3.30, 3.68, 3.40 |
| CPU-s per GB on tmpfs, one slot of 1 GB/s | 2.44, 2.39, 2.39 | 3.19, 3.34, 3.34 |
| Six slots of 0.2 GB/s | 3.95, 3.99, 4.18 | 4.87, 4.95, 5.08 |
| One slot's drain of 8 s to checksum disks, GB/s | 2.75, 2.90, 2.86 | 1.81, 1.80, 1.96 |

The costs are from dumps of 5 s, with two clusters at a time on 16 CPUs each. They cannot be compared with those of [local-copy](local-copy.md), whose cluster had three servers and no slow slots.
Here six slots have 48 daemons and 48 slow slots, which an unchanged total rate has to carry. Four real slots cost 1.56 without the disk, on a full machine.

## What stands in the way

1. **The machine's memory.** Six slots need 94% of what plain processes reach, and must also catch up. No change of the writer can make that fit. It needs a machine with more memory bandwidth, or separate machines.
2. **Help that adds nothing.** Once a backlog has grown by 0.85 s, standbys help. Here they share the owner's memory, so they bring only new buffers and up to 15% duplicates, and 8 GB/s falls to 6.4. With help patched out,
   six slots saved 8.1 GB/s in a short dump without a fault. A helper that measured whether the slot's total rate rises, and otherwise withdrew, would lose less in such an overload. That is not built.
3. **One process's rate.** A slot drains 2.9 GB/s with most cores idle, and four slots catch up at only 1.9 each. Its threads wait for the GIL and for their wake-ups.
   The front-end still makes two calls per MiB, and the checksum disk one.
4. **tmpfs.** Its writes cost both releases about 1.2 CPU-seconds per GB, which is half of the new cost.

## The first table

A record of the rebuilt writer and transfers, shortly before commit 53548414, on the 32-core benchmark machine. It follows [the table for `lab`](where-the-time-goes.md).
**The disks keep only checksums or are tmpfs, so every figure is a CPU ceiling.** Each row is one trial. **Six slots do not keep up, and lose data.**

### The limit

A relay of plain threads has the same topology: `sendfile` from the source, a local copy through a memory file, a remote one over loopback, and three checksums. It has no protocol, no
failover and no disk, and each stage is one thread. Two trials each:

| Streams | GB/s | CPU-s per GB, writer and storage | Source |
|---|---|---|---|
| 1 | 2.6 to 2.7 | 0.75 to 0.76 | 0.07 |
| 6 | 9.9 to 10.4 | 1.11 to 1.17 | 0.10 |
| 12 | 13.3 to 13.7 | 1.68 to 1.74 | 0.12 |

So the same work costs 2.3 times as much when the machine is full, and **the machine carries 13.5 GB/s at most.** We did not find out whether memory bandwidth or shared cores cause that.
The target of 10.2 GB/s is 76% of this limit, before the simulator's routing, the checksum disks' two further passes over the data and the control plane.
The earlier estimate of 14.5 GB/s at 70% load assumed that the cost per byte stays constant.

### The table

`python -m runctl.sim.bench.breakdown real-rate --dump-s 15`. The rack of all six slots fails 0.25 s after the alert. The host was busy: the virtual CPUs waited for it 9% of the time.
A "machine" is one of the six readout processes that took over. The dump is 205 GB, of which **134 GB were saved and 42 slot-seconds lost.** Duplicates were 8%.

| Phase, in seconds | Limit | Half / 90% / last | Writers: computing / sending / waiting for a core, % | Writers: read / append / neither in flight, % | Storage: computing / sending / waiting for a core / on disk, % |
|---|---|---|---|---|---|
| First save, from the alert | 0.26: the fault and one transfer | 0.47 / 0.50 / 0.50 | 19 / 22 / 13 | 35 / 36 / 55 | 15 / 7 / 11 / 18 |
| Look-back decided, from the alert | 3.8: 51 GB at 13.5 GB/s | 9.7 / 10.2 / 10.2 | 33 / 43 / 31 | 79 / 93 / 3 | 28 / 18 / 18 / 39 |
| Data from after the fault saved, from the fault | 3.7 | 9.8 / 10.1 / 10.1 | 33 / 44 / 32 | 81 / 95 / 1 | 28 / 18 / 18 / 39 |
| Last save, from the dump's end | 0.2 | 10.1 / 10.1 / 10.1 | 27 / 35 / 36 | 79 / 95 / 0 | 28 / 18 / 24 / 45 |
| **Alert to last save** | 15.2 | 25.1 | | | |

| Requests in the second half, ms | Typical | Slowest 1% |
|---|---|---|
| Ring read | 17 | 302 |
| Append | 71 | 631 |
| Checksum disk's write | 13 | 92 |
| Unsaved age | 10,200 | 10,600 |

There is no tail. All six writers have the same load, and end when their data leaves the ring. The busiest storage node used 0.76 cores, against a mean of 0.44.

In a trial without a fault on the same host, `perf` divided all 32 cores like this, in percent:

| | All | Python and other user code | Checksums | Receive copy | Network stack and `sendfile` | Page faults and mappings |
|---|---|---|---|---|---|---|
| Storage | 30 | 7 | 10, about half of it the disk's | 7 | 3 | 0.4 |
| Readout | 28 | 11 | 2 | 4 | 7 | 2.5 |
| Front-ends | 9 | 3 | | | 5 | |
| Controllers, etcd, API | 10 | | | | | |
| Idle | 19 | | | | | |

### Trials of `bench real-rate`

| Case | Host | Saved, GB/s | `capture_cpu_s_per_gb` (the disk's part) | Cores | Lost, slot-s | Least headroom, s | Final backlog, s | Slow slots' peak age, s |
|---|---|---|---|---|---|---|---|---|
| 6 slots, 20 s, old writer and new transfers | Busy | 4.8 | 3.3 (0.40) | 22 | **61** | -1.4 | 17.8 | 7.3 |
| 6 slots, 12 s, no fault | Busy | 4.4 | 3.7 (0.43) | 23 | **45** | -1.5 | 12.9 | 1.4 |
| 6 slots, 10 s | Quiet | 6.5 | 2.7 (0.37) | 24 | **14** | -0.8 | 9.3 | 1.4 |
| 4 slots, 20 s | Busy | 5.2 | 2.5 (0.35) | 18 | **8** | -0.8 | 10.4 | 2.0 |
| 3 slots, 100 s | Quiet | 5.1 | 1.7 (0.25) | 13 | 0 | 3.0 | **6.2** | 0.84 |
| 2 slots on tmpfs; ring 4 s, look-back 2 s, dump 8 s | Quiet | 3.1 | 2.5 | 11 | 0 | 0.7 | **3.1** | 0.36 |
| The same, in memory that the virtual machine had never used | Busy | 0.9 | 8.4 | 10 | **13** | -1.6 | 7.8 | 5.6 |

No healthy slot moved. In the dump of 100 s, the daemon that grew most had 179 MB more in the last quarter than in the first half. Whether that is a working set or a leak is not known.

**Every overloaded trial of the new writer on checksum disks also failed its audit** with `hidden`: a writer had lost ticks that it had been served. The old writer did so in two overloads without a fault.
Commit 53548414 fixes a cause that was found on virtual time. These trials were not repeated after it.

### What stands in the way

1. **One slot's rate, first.** With three slots, 19 cores are idle, and yet the slowest slot only holds its 1.7 GB/s and never catches up. On tmpfs two slots fall behind with 21 cores idle. A
   writer has an append in flight 95% of the time, and an append takes five times its disk write. So the writers wait, for each other's threads or for their window. One slot alone on 8 cores caught up at 2.4 GB/s.
2. **Then the cost per byte.** At six slots the data path needs 2.3 CPU-seconds per GB without the disk, twice the relay's at the same number of streams. User code is the largest part that the relay lacks.
3. **The machine.** Even the relay has only a third to spare. The instrument's own share is the disks' checksums (0.37 per GB), the front-ends (0.46) and the control plane (3 cores). Separate machines would test the design with more margin.

### Wrong guesses

- That the cost per byte from 8 cores would hold on 32. It was 1.3 for one slot, and is 2.7 for six.
- That the simulator's network was the cause. It passes 23 to 27 packets per MB and retransmits 0.25%, and its MTU makes [no difference](real-rate-instrument.md#the-simulators-own-cost).
- That tmpfs needs no preparation. The first write to each page of a fresh virtual machine faults in its host, which tripled the cost. Write and delete 100 GB in `/dev/shm` first.

### After the fix of the replaced writer's reads

Overloaded trials had failed their audit with `hidden` losses, and the fix ([fast-logs](fast-logs.md)) was first checked only on virtual time. These are three
trials of `runctl bench real-rate --storage checksum --no-fault --set dump.duration_s=12` at cb9dbc4f, on a quiet machine of 32 cores. Checksum disks
make them CPU ceilings. Six slots offer 10.2 GB/s.

| Saved, GB/s | Readout and storage, CPU-s per GB | Lost, slot-seconds | Audit | Seconds for which the machine's CPUs waited for their host |
|---|---|---|---|---|
| 5.5 | 3.33 | 31 | Passed | 26 |
| 6.4 | 2.63 | 19 | Passed | 47 |
| 5.0 | 2.91 | 37 | Passed | 148 |

The losses are now recorded correctly, but every trial still loses data. A byte costs about three times what it does with [one slot](local-copy.md),
in a benchmark that skips the checksum disk's own work. Why is not known.
