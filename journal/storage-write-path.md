# How a storage node writes and syncs

## Problem

A node must reach 80% of the disk's raw synced write rate with large fragments. In simulation, 20 nodes (200 MB/s in
total) or 160 nodes (100 MB/s) also share one disk with etcd, and a slow sync there delays every failover.

All figures are from a 32-core virtual machine with one ext4 disk. Other jobs ran at the same time, and the raw rate
varied between 0.9 and 2.7 GB/s within minutes, so single comparisons mean little.

## System calls

One run of 1 to 1.5 s per cell. The latency columns are p50 / p99 / maximum in ms of one write and its sync.

| Mode | 1 writer, 8 MiB | 20 writers, 200 KiB every 20 ms | 160 writers, 32 KiB every 50 ms |
|---|---|---|---|
| Buffered, `fdatasync` | 185 MB/s | 1.1 / 3.0 / 7.3 | 0.8 / 1.7 / 3.0 |
| `O_DIRECT`, `fdatasync` | 1,502 MB/s | 0.9 / 2.5 / 5.8 | 0.8 / 2.9 / 5.8 |
| The same, preallocated | 1,342 MB/s | 0.8 / 1.5 / 1.7 | 0.6 / 4.0 / 8.0 |
| `O_DIRECT`, `O_DSYNC` | 1,837 MB/s | 0.8 / 2.0 / 3.9 | 0.7 / 2.1 / 5.8 |
| The same, preallocated | 1,619 MB/s | 0.5 / 1.6 / 2.2 | 0.5 / 1.2 / 2.3 |

Chosen: `O_DIRECT` and `fdatasync`, without preallocation. `O_DIRECT` is the only large gain. The other two save 0.4 ms
at the median, against a 100 ms flush interval. `O_DSYNC` also merges two errors that need opposite handling: a write
without space is reversible, and a failed sync must take the disk out of service.

## A minimum commit interval

The guess was that 160 nodes would saturate the disk's syncs and starve etcd. Three runs each, at about 105 MB/s in total,
beside a process that syncs 512 bytes every 10 ms as etcd's log would:

| Interval per node | Syncs/s | Node p99 (ms) | Small sync, maximum (ms) |
|---|---|---|---|
| 30 ms, about the arrival rate of `large` | 5,300 | 3.5, 3.5, 3.7 | 4.1, 3.9, 5.2 |
| 50 ms | 3,200 | 2.8, 2.1, 4.2 | 2.2, 4.3, 4.9 |
| 100 ms | 1,600 | 1.9, 1.9, 3.4 | 1.7, 2.7, 2.8 |

The guess was wrong: waiting up to 100 ms saves about 2 ms. There is no minimum interval. Requests that arrive during a
commit share the next one, so commits grow by themselves when the disk is slow.

## Throughput of one node

One client over loopback TCP, 1 MiB fragments, 64 MiB in flight, 2 s per run. "Raw" is a loop of 8 MiB `O_DIRECT` writes
and `fdatasync` from ordinary memory, run directly after each trial.

| Version | Node (MB/s) | Raw (MB/s) |
|---|---|---|
| First version | 1,395, 1,526, 1,413 | 1,332, 2,540, 2,656 |
| Copying to the aligned buffer overlapped with the write (busier machine) | 1,083, 922, 696 | 1,820, 1,501, 946 |
| Huge pages for the aligned buffer | 1,245, 1,375, 1,423 | 2,168, 1,356, 1,808 |
| Huge pages, overlapped | 1,345, 1,348, 1,455 | 1,457, 2,383, 1,597 |
| **Huge pages, and glibc keeps freed buffers** | 1,919, 1,749, 1,902 | 1,595, 1,475, 1,524 |
| All three | 1,834, 1,679, 1,800 | 1,416, 2,066, 2,274 |

The overlap was expected to be the main gain, gained nothing, and was removed. The receive buffers were the cost: glibc
returned each to the kernel, and the next message faulted its pages in again. Huge pages gained 0.3 to 0.6 GB/s in one
series on the busier machine (1,389, 1,363, 1,348 against the second row) and nothing measurable in the quieter one.

The result is 1.2 times the raw rate of the same runs, and 70% of the best raw rate seen. But a raw loop that writes from
huge pages reaches 3.8 to 4.9 GB/s on this virtual disk, and the node has 39 to 45% of that. What remains is probably CPU
time: each byte is received, checksummed and copied once more. Receiving directly into aligned memory would remove that
copy; it was not tried.

## Fences

Requests are admitted by the single committer, not on arrival, so a fence can overtake queued appends and gets a commit of
one block. A fence of two segments, tail reads included, took 2.2 ms at the median and 5.7 ms at most in 50 trials on an
idle node. On the saturated node of the chosen version, the slowest fence per run took 39, 57 and 36 ms, including
its wait behind the appends on the same connection.
