# Bulk throughput

## Problem

The targets are 1 GB/s of payload per CPU-second of a readout process, and 80% of the disk's raw synced write rate. On an
idle machine the first version reached 0.80 GB/s and 58%, and 0.5 GB/s for one slot. `export` reached about 120 MB/s.

In the [trials at commit 1cdda48](#trials-at-commit-1cdda48), **the CPU target is met**, with at least 1.03 GB per CPU-second, and **the disk
target is not**, with 49 to 51%.

Every figure before that section is from a shared 32-core virtual machine at load averages of 25 to 640. CPU time per GB
varied by up to 50% between identical runs, and wall time by more, so only alternating runs are comparable.

## Roofline

CPU-seconds per GB, with 4 MiB buffers and blocking sockets on loopback:

| Send | Receive | CRC-32C | Copy | Zeroing | AES-GCM (generator) | SHA-256 (archiver) |
|---|---|---|---|---|---|---|
| 0.22 | 0.16 | 0.054 | 0.039 | 0.012 | 0.14 | 0.77 |

A readout process receives once, checksums once and sends twice: 0.67 s per GB, or 1.5 GB/s per core. So one process
cannot hold a real raw slot of 1.7 GB/s while the kernel copies what it sends. In the simulation, the sender is also
charged for routing and for the receiver's TCP input, which run in its system calls.

## Capture

About 70% of a readout process's time was in the kernel. The largest entries were the copy into the socket and
`_raw_spin_unlock_irqrestore`, which in a virtual machine collects the cost of timers and wake-ups. The host's default
congestion control is BBR, which paces packets with timers.

Each change alone, in a relay of 2 GB through the real transport to two receivers (CPU-seconds per GB):

| Change | Runs | Verdict |
|---|---|---|
| None | 1.19, 1.16, 1.09 | |
| **Reno in place of BBR** | 0.91, 0.79, 0.87 | Kept |
| `SO_RCVLOWAT` of 1 MiB within large frames | 1.20, 1.19, 0.97 | No clear gain, also in five pairs of runs with Reno |
| Receive buffers that are not zeroed | 1.44, 1.22, 1.36 | No gain: the first guess, and wrong |
| `TCP_NOTSENT_LOWAT` of 256 KiB | 1.49, 1.38, 1.55 | Worse |
| Frames of 1 MiB, not 4 | 1.60, 1.29, 1.54 | Worse; 8 MiB gained nothing |
| 16 MiB in flight, not 64 | 1.18, 1.12, 1.25 | No gain |
| 256 MiB in flight | 1.35, 1.20, 1.27 | Slightly worse |

A connection leaves BBR only when it first sends a frame of 3.5 MiB, so control traffic is unaffected, and a host with
another algorithm keeps it. The cost is that Reno slows down more than BBR under packet loss; that was not measured.
`SO_RCVLOWAT` deserves another trial on an idle machine, where a receiver wakes for every packet.

One slot has one read in flight, so generating, sending and checksumming ran in sequence. A real ring already holds its
data, so the synthetic front-end now generates the next read in a thread. Alone, in one run each, that took a single slot
from 0.28 to 0.38 GB/s. Reno on top gave 0.57, and reads of 16 MiB then 0.54.

Both changes, alternating with commit 39fae46, on a real cluster that drains 3 GB. Storage was on tmpfs, so these runs
say nothing about the disk.

| Case | Before | After |
|---|---|---|
| Four slots, GB per CPU-second of readout | 0.74, 0.72, 0.70 | 0.83, 0.87 (*), 0.91 |
| One slot, GB per CPU-second of readout | 0.60, 0.54, 0.71 | 0.91, 0.89, 0.92 |
| Four slots, GB/s | 0.42, 0.35, 0.27 | 0.52, 0.30 (*), 0.27 |
| One slot, GB/s | 0.28, 0.35, 0.18 | 0.40, 0.46, 0.40 |

(*) The two other readout processes also used CPU time, so slots probably moved, and the first figure may be too high. One
earlier run with Reno showed the same. The cause was not found.

`runctl bench throughput --trials 1` on the real disk, alternating in the same way. No trial lost data or moved a slot.

| Figure | Before | After |
|---|---|---|
| GB per CPU-second of readout | 0.93, 0.89, 0.86 | 0.91, 1.06, 1.07 |
| Four slots, GB/s | 0.65, 0.75, 0.80 | 0.82, 0.99, 1.01 |
| One slot, GB/s | 0.48, 0.57, 0.57 | 0.97, 0.95, 1.24 |
| Raw disk rate, GB/s | 1.37, 1.39, 1.60 | 1.16, 1.80, 1.67 |
| `disk_rate_fraction` | 0.95, 1.07, 1.00 | 1.42, 1.11, 1.21 |

A fraction above 1 means that the probe understated the disk: it ran beside other jobs, and it wrote from ordinary
pages while storage writes from huge pages. So these runs do not show that the 80% target is met.

What remains is mostly the kernel's copy for each replica. Sending from shared pages (`sendfile` from a memory file, or
`MSG_ZEROCOPY` on a real network card) would remove it, but needs a write path outside uvloop. It was not tried.

## Export, verify and archiving

A dump of 1.0 GB on `lab`, one run per cell, at load averages of 24 to 49. Wall times include the command's start.

| Case | Before | After |
|---|---|---|
| `export` from storage | 16.6 s | 5.0 s |
| `export` from the archive | 14.8 s | not measured |
| `verify` from storage | not measured | 3.4 s |
| `verify` from the archive | not measured | 8.0 s |
| First archive copy, without the rate limit | | 14.6 s |
| Second archive copy | | 7.1 s more |

`export` was the worst. Its profile was flat: TLS records, the HTTP parser, HDF5 metadata and GIL handovers. Measured on
`lab`'s 600 slots and rates with 14 servers:

| Change | Before | After |
|---|---|---|
| All changes, wall time (s) | 14.5, 16.9, 14.1 | 6.0, 5.5, 5.5 |
| A process per module, spread over the API servers, without BLAS threads; wall time (s), a later series | as above | 5.7, 6.2, 6.1 |
| Reading all waiting TLS records in one `recv`; client CPU time (s) | 15.5, 23.6, 18.7 | 16.0, 16.9, 15.9 |

`verify` now reads 12 logs at once, not 4, in batches of 100 slots, and an archiver reads contiguous payloads outside
h5py's lock. Before, it took 4.7 s from storage and 8.6 s from the archive on 14 servers at a much higher load, so no gain
is proven. From the archive it was limited by one archiver's core: the dump fitted in one file, and every read went to that
file's first copy. Archiving was slow for the same reason, and because it reads one log at a time: one of six archivers
worked, at 70 MB/s. Reading from both copies, and splitting a dump into a file per archiver, are the next steps.

## Later changes

The measurements of these changes were not kept, so **the gain of each by itself is not known**. The 1.0 GB dump was not
timed again. [command-latency.md](command-latency.md) has the current times of `verify` and `export` for a 5 s run.

| Commit | Change | Reason |
|---|---|---|
| ffdb1a4 | The disk probe writes from huge pages, as storage does | It understated the disk. This corrects the measurement and leaves the data path unchanged |
| 45f3611 | An idle daemon returns freed memory to the kernel | The allocator keeps up to 256 MiB for reuse, so one backlog enlarged a daemon permanently |
| 20a38bf | A query about one slot is answered without the whole cluster | Each of an export's answers carried every storage node's address |
| 87c1578 | `verify` reads logs from different archive files at once, and archivers reuse open files | Neighbouring logs are on one archiver. Data that fits in one file is still read from one |

## Trials at commit 1cdda48

`runctl bench throughput --seed 105 --json` at commit 1cdda48, on a virtual machine that ran nothing else, with 32 cores
(AMD EPYC). Every trial passed its audit with no lost tick and no healthy slot moved. They did not alternate with an older
commit.

| Figure | Trial 1 | Trial 2 | Trial 3 | Target |
|---|---|---|---|---|
| GB per CPU-second of readout | 1.115 | 1.088 | 1.029 | 1 |
| Four slots, GB/s | 1.087 | 1.064 | 1.007 | |
| One slot, GB/s | 0.946 | 0.836 | 0.812 | |
| Raw disk rate, GB/s | 4.479 | 4.178 | 4.143 | |
| `disk_rate_fraction` | 0.485 | 0.509 | 0.486 | 0.8 |
| Peak unsaved age, s | 1.804 | 1.912 | 2.150 | |
| Headroom in the 120 s ring, s | 118.2 | 118.1 | 117.8 | |

## What stands in the way

The benchmark's one readout process is the limit: its rate divided by its rate per CPU-second is 0.97 to 0.98 cores in
every trial. With two replicas, 80% of this disk needs 1.66 to 1.79 GB/s of payload, which is above that process's
roofline of 1.5 GB/s. At the roofline the fraction would be 0.67 to 0.72. Meeting the target therefore needs sends without
a copy, or a benchmark with several readout processes. Neither was tried, and these trials do not show that storage would
then keep up; [storage-write-path.md](storage-write-path.md) measures a storage node alone.

One slot holds 0.81 to 0.95 GB/s, about half of a real raw slot's 1.7 GB/s.

## With eight readout processes

The benchmark now measures storage with a readout process per slot, and probes the disk with up to eight writers. At commit
27f3987, three trials gave fractions of 0.54, 0.59 and 0.55 of 5.2, 5.2 and 4.8 GB/s, so storage wrote about 2.8 GB/s instead
of 2.1. One trial on another machine gave 0.80. The front-ends offer 3 GB within one second, so 80% of the faster disk would
mean finishing 0.45 s after the last fragment exists. These trials were not profiled.

The same trials gave 0.985, 0.985 and 0.976 GB per CPU-second, and 0.79, 0.87 and 0.63 GB/s for one slot. They did not
alternate with 1cdda48, so the difference may be the machine's.
