# The data path under load

## Problem

One event loop thread received, checksummed twice and sent twice, with one read in flight. Storage copied every byte. At 70%
of the roofline, a rack loss in a look-back made `lab` lose 1,134 slot-seconds, with 31% duplicate bytes.

**Every figure here is one trial.** They come from five otherwise idle 32-core virtual machines, on which the relay needs
about 1.0 CPU-second per GB, not the 0.72 from which the targets were set. Only the first table alternates two versions, and
its older one is the standby design before these changes, not commit 53c6a88. One machine's host was overloaded (its CPUs waited
for 560 to 1,600 s per run): one slot reached 0.17 GB/s there and `lab` did not start. Its figures are not used below.

## The disk has no single roofline

One thread of synced 32 MiB direct writes gave, second by second, 3.9, 5.9, 2.6, 1.2, 1.0, 0.46, 0.47, 0.46 and 0.44 GB/s.
The virtual disk takes a burst of about 14 GB, and then a tenth of that rate. The relay writes 8.6 GB, so it measures the
burst: 1.2 to 1.6 GB/s of payload. The sustained roofline is **0.23 GB/s**.

This was found last. In both `overload` trials with a timeline, the saved rate fell to 0.2 to 0.3 GB/s after 7 GB of payload. The first
guess was page faults in the writers' memory, which led to the limit on buffering below; the drop stayed. At 70%, a 10 s dump
writes 19 GB and can meet the same limit. Those two benchmarks need a disk with a steady rate. At 30% a trial stays within the burst.

## Results

After the first five changes of the next section:

| Figure | Before | After | Roofline |
|---|---|---|---|
| One slot to the disk, GB/s | 0.59 | 0.59 | 1.53, 1.58 |
| Six slots of one process to the disk, GB/s | 0.64 | 0.92 | |
| One slot, and six, to tmpfs, GB/s | 0.81, 0.77 | 1.16, 0.90 | 2.7, 2.9 |
| Eight processes, `disk_rate_fraction` | 0.43 | 0.62 | |
| Readout CPU time over the relay's | 1.47 | 1.74 | |
| Storage CPU-seconds per GB, both replicas, six slots | 1.65 | 1.25 | |
| `loaded-rack-loss` at 70%: slot-seconds lost | 1,134 | 0 | |
| Its least headroom, duplicates and readout CPU time | -29 s, 31%, 719 s | 1.3 s, 4.7%, 156 s | |

## Changes

| Change | Gain |
|---|---|
| The front-end generates a read's chunks in parallel | Not measured alone |
| Bodies of 1 MiB or more move in threads, on pooled buffers. Large fragments' checksums are combined, not computed again. | Not measured alone on an idle machine. It adds CPU time. |
| A save wakes the reader of a backlog; reads of 16 MiB | On a busy machine, 0.28 to 0.32 GB/s |
| Storage writes from the receive buffer | On a busy machine, 2.26 to 1.58 CPU-seconds per GB for both replicas |
| Storage serves the oldest ticks first, and a busy node's appends are not hedged | Not measured alone |
| Between flushes only backlogs are read; windows in proportion to rates; runs yield only to urgent dumps | At 70%, headroom 1.3 to 2.9 s and readout CPU time 156 to 124 s, on another machine |
| A throttled log holds 2 MiB, not 64; a silent node is probed sooner; a standby waits 1 s before it shares | Not measured alone |
| Three connections per front-end for a large backlog | One slot: 1.33 GB/s, and 0.67 with one connection |
| `SO_RCVLOWAT` of 512 KiB within a large frame | One slot: 1.33 GB/s, and 0.78 without. Readout 1.32 and 1.57 CPU-seconds per GB, storage 1.03 and 1.62. |

The slower cases of the last two rows ran later on the same disk, so its burst limit may be part of the difference.

What gained nothing:

- Appends of 16 MiB instead of 4: 0.88 GB/s, under the same reservation.
- Several writes in flight per file. A 32 MiB write took 6.0 to 6.5 ms alone, 6.0 to 6.1 after `fallocate`, and 6.2 to 6.9 from four
  threads. One vectored direct write is already many device requests.

Forwarding from one replica to the other was not built. By the threads' CPU shares (receiving 43%, each sender 26% of a core), it
would take a fifth off a readout process and halve its outgoing traffic, but add the same work to a storage node and a hop to
every save, and a silent first replica would hide the second. On one machine the total is equal.

## Targets

| Case | Target | Result | What stands in the way |
|---|---|---|---|
| `loaded-rack-loss` at 70% | 4 s of headroom in 10 of 10 | **Missed.** 1.3 and 2.9 s, with no loss or healthy move. A third trial, the only one of the final version, was stopped without a result after 75 s. | The disk's burst limit. The machine's CPUs are 80 to 90% busy in the first seconds, and the first saves come with 4.5 s left. |
| The same at 30% | No loss | 3.8 s, no loss or healthy move, 0.3% duplicates | Sampled slots below 4 s had lost their owner or a replica, and saved those ticks 1.0 to 1.2 s after the alert. |
| `overload` | 85% saved | **Missed: no trial on `lab` has finished.** One saved 1.1 to 2.1 GB/s until the burst ended, and then the disk's sustained rate. Another needed 6 s at 100% CPU to pass 1 GB/s. Both were stopped, 25 and 40 s after the dump had left the ring, with the dump still capturing. | After the burst the load is about nine times the roofline. The controller missed a 2 s timeout in one trial. Whether the writers' queues or the controller delay the dump's end is not known. |
| One slot to the disk | 90% | 1.33 GB/s, which is 84 to 110% of the other machines' rooflines. It was not measured on this one. | |
| One slot and six on tmpfs | 3.4 and 7 GB/s | **Missed.** 1.35 and 1.23 GB/s | The relay itself reaches 2.8 GB/s there. tmpfs costs each node 0.5 CPU-seconds per GB in its one commit thread. All slots of a process share one connection to each of two nodes. |
| Readout CPU time | 1.15 times the relay's | **Missed.** 1.3 CPU-seconds per GB for one slot and 1.5 for six, where the relay needed 0.93 to 1.04 | Three quarters are in the kernel. Simulated servers send through two veth pairs and a router, and the relay over loopback. |

A profile of a readout process on a busy machine, before the last two changes: allocating pages 18%, task switches and wake-ups 16%,
copying to sockets 9%, the interpreter's main loop 7%, copying from sockets 5%, CRC-32C 4%.
