# Injecting faults from outside the product

## Problem

Tests and benchmarks need silent power loss, one-way partitions and disk faults on up to 1,080 servers, without root and
without hooks in the daemons. SIGKILL alone is too kind: peers get a FIN at once, and unsynced bytes survive.

All figures are from a shared 32-core machine at a load average of 60 to 150, so they are upper bounds.

## One init process per server

The first plan had one supervisor that answered every seccomp notification and identified a process's server by its
network namespace. It would have serialized the syncs of 160 storage nodes, and would not work without namespaces.
Instead each server has a small subreaper that restarts the agent and answers that server's calls. A process belongs to
the server whose init is its ancestor. The init only records the file's length; the real sync then runs in the caller.

| Median, three alternating runs | Plain | Intercepted |
|---|---|---|
| `pwrite` to /dev/null | 0.4, 0.5, 0.5 µs | 16, 22, 19 µs |
| 64 KiB direct write and `fdatasync` | 468, 430, 433 µs | 758, 555, 1,070 µs |

That is negligible against a flush interval of 100 ms. A throughput measurement can turn the interception off.

All inits and agents are forks of one preloaded supervisor. `small` is healthy after 6 s. `lab` is healthy after 14 s,
with 1,271 processes in 5.5 GB of proportional set size. Creating 1,080 namespaces takes 17 s.

## Choices for each fault

- **Power loss** stops the processes first and cuts the network second. Cutting and killing a `lab` rack took 0.44 s,
  which is longer than failure detection, whereas the SIGSTOPs are one short loop. That moment is the fault's time.
- **Synced lengths are kept by inode**, because files are renamed after their sync. etcd preallocates its log, so there
  the file offset is recorded instead. Undoing overwrites would need a copy of each block before its write; not built.
- **Partitions use nftables**, not blackhole routes. Rules are built in a detached chain and take effect together, and
  one mechanism also covers ports and random loss.
- **A full disk** is emulated in the seccomp handler. A tmpfs gives a real `ENOSPC`, but cannot be put under open
  files, and using one from the start would make every sync free.
- **The wall clock** is shifted in Python. Time namespaces omit `CLOCK_REALTIME`, and libfaketime needs a compiler and
  would miss etcd too.

## What went wrong

- In the first pass of the matrix, three `inject_fault` calls took over 4 s. This kernel has no
  `/proc/PID/task/TID/children`, so each fault looked up every new process of the machine through psutil, after writing
  a log line to a busy disk. The table is now refreshed while the supervisor is idle, and the line is written after the
  reply. The two changes were not measured separately. The delay did not recur, and a `lab` rack now stops after 41 ms.
- `nice` does nothing between sessions when scheduler autogroups are on, and all processes of one session share one
  weight. Each init therefore starts a session, and generators cannot starve a controller either way.

## What the faults found

- A standby that returned from a 1 s partition deposed the healthy controller every time, by a delayed commit.
- An owner that was cut off from only the controllers kept capturing, but its dump never completed.
- A storage node that had missed a fence admitted an old epoch's new segment.
- A controller that received nothing evicted healthy owners. A one-way partition had been assumed to equal a two-way one
  for TCP, but the first segments need no acknowledgement, so its transactions still reached etcd.
- Reads stalled for 5 s after most etcd elections; see `reads-after-an-election.md`.
