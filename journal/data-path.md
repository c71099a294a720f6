# The data path under load

## Current results

Commit b490e48 alternated with 53c6a88 on an otherwise idle 32-core virtual machine. Each trial is `measure_drain` of
`sim/bench/throughput.py`, with 4.2 GB to tmpfs or 2.2 GB to the disk, which is within its burst (see below). Every trial passed
its audit, lost nothing and moved no slot. A relay of plain threads, equal to `sim/bench/roofline.py`, ran just before. Rates are in GB/s.

| Case | Relay | Result | Share | Target | 53c6a88, and its share |
|---|---|---|---|---|---|
| One slot to the disk | 1.39, 1.56, 1.48 | 1.44, 1.61, 1.44 | 104, 103, 97% | 90% | 0.75, 0.85, 0.81: 49, 59, 61% |
| One slot to tmpfs | 3.25, 3.38, 3.23, sinks discard | 1.79, 1.91, 1.89 | **55, 57, 59%** | 67% | 0.80, 0.85, 0.82: 27, 27, 24% |
| With fragments of 4 MiB, the relay's block size | | 2.40, 2.37, 2.15 | 74, 70, 67% | | |
| Six slots of one process to tmpfs | 4.22, 4.94, 4.07, eight threads | 1.66, 1.72, 1.38 | **39, 35, 34%** | 84% | 0.89, 1.06, 1.01: 23, 23, 21% |
| With six processes on the server | | 3.12, 3.46, 3.15 | **74, 70, 77%** | 84% | |
| Readout CPU-seconds per GB, one slot to the disk | 0.99, 0.98, 1.01 | 1.07, 1.03, 1.11 | 1.08, 1.05, 1.10 | 1.15 | 1.12, 0.95, 1.05: 1.04, 0.99, 1.07 |
| The same, six slots of one process to tmpfs | | 1.43, 1.19, 1.50 | **1.44, 1.21, 1.49** | 1.15 | 1.11, 0.93, 0.97: 1.03, 0.97, 0.99 |

The tmpfs targets are 3.4 and 7 GB/s where the relay gives 5.1 and 8.3. With sinks that write to tmpfs, as storage must, the
relay gave 2.80, 3.07 and 2.85. The release needs less CPU time per GB than this version, because it has no thread switches, and for the
same reason stops at one core.

### What stands in the way

**The number of times that a process takes the GIL,** not the time for which it holds it. No thread or disk is saturated, and 17 or
more cores are idle. A thread that finds the GIL taken sleeps, and waking a virtual CPU is slow. Most of the front-end's context
switches were in `take_gil`, while it held the GIL for about 15% of the time. Mean wall and CPU time per call, in ms, shortly before the
last changes:

| Case | Front-end generates 16 MiB | Readout receives them | Its loop takes the result | Storage writes a commit | Its loop takes the result |
|---|---|---|---|---|---|
| One slot, three connections | 12.4, 8.5 | 10.4, 5.1 | 0.6 | 10.5, 8.8 | 0.5 |
| One slot, six connections | **27.8**, 9.9 | 15.2, 5.6 | 1.5 | 10.4, 8.6 | 0.5 |
| The same with fragments of 4 MiB | 11.6, 8.2 | 15.8, 7.0 | 2.9 | 10.7, 9.4 | 0.7 |
| Six slots, one process | 12.2, 8.8 | 26.2, 6.7 | **18.5** | 9.5, 7.6 | 0.6 |
| Six slots, six processes | 12.1, 8.3 | 11.3, 6.8 | 0.7 | 11.2, 8.0 | **6.6** |

So one slot is limited by the synthetic front-end, which takes the GIL twice per fragment; generating in several processes would
remove that, and was not built. Six slots are limited by the readout process, or with six of them by the two storage processes.
A free-threaded interpreter was not tried.

### What each change gained

Unless a row lists several figures, it is one unaudited trial with only that change switched. Equal trials differ by 10 to 15%.

| Change | Without | With |
|---|---|---|
| The readout and the front-end send from memory files with `sendfile` | 1.62 GB/s, 1.19 CPU-seconds per GB of readout | 1.74, 1.09 |
| The same in the relay alone, CPU-seconds per GB | 1.19, 1.00 | 0.84, 0.79 |
| Four concurrent commits in separate files | 1.47 GB/s | 1.74, 1.97 |
| Six read connections, and 0.1 s of a slot in its queue | tmpfs 1.46, 1.60; disk 1.12 | 1.74, 1.97; disk 1.84 |
| Appends of up to 16 MiB, with six readout processes | 2.19 GB/s | 2.99 |
| Reno from the connection's start instead of from its first bulk frame | 1.25 CPU-seconds per GB of readout | 1.10 |
| Sockets that block, and a low-water mark of 2 MiB, in a bare transfer on five cores | 2.54, 2.25 GB/s; 21,000 context switches of the receiver | 2.74, 2.48; 5,600 |
| The front-end puts a reply in one memory file and combines checksums, in that transfer | 2.64 GB/s | 2.97, 3.27 |
| One CRC call per bulk frame, six slots | 1.42, 1.40, 1.85 GB/s | 1.66, 1.72, 1.38: no gain is proven |
| Fewer layers for a small frame: CPU time of an RPC, both ends | 78 µs; 58 in the release | 60 µs |
| `ThreadPool` instead of `run_in_executor`: CPU time of a call | 125 µs | 81 µs |

At `lab`'s default rate per server, the last two lowered three storage nodes from 0.78 to 0.82 cores to 0.70. Readout processes and
front-ends did not measurably change. Their profiles are flat, with about a third in the transport.

`sendfile` lets the kernel read a buffer after the call has returned, so a buffer is reused only after the request's reply, or after the
`PONG` of a `PING` that follows the frame. If the connection closes first, the buffer is discarded.

Wrong guesses:

- The bulk calls were believed to block. uvloop makes each socket that it watches non-blocking, so a frame went back to the event loop
  several times. While that lasted, `sendfile` gained nothing.
- One connection per storage node was believed to be the limit. Striping every backlog over four was slower: 1.74 against 2.12 GB/s, and
  earlier 1.25 against 1.47. Appends now take another connection only after one has needed 25 ms for a send. That is for networks on which one
  stream is slow: between separate machines, plain TCP carried 2.6 times as much with four. It has not been measured there.
- These gained little or nothing: `vmsplice` instead of `sendfile`, huge pages in the memory files, an MTU of 9,000, pinning threads to cores, and
  computing checksums without releasing the GIL.

### Sending to both replicas, or forwarding

`measure_roofline(directory, is_forwarding=True)` sends to one sink, which checksums each block, sends it on and writes it.
Three alternating pairs, to tmpfs:

| Design | GB/s | Relay's CPU-seconds per GB |
|---|---|---|
| To both replicas | 2.72, 2.94, 2.90 | 1.12, 1.06, 1.17 |
| Forwarding | 2.90, 2.75, 2.69 | 0.71, 0.67, 0.75 |

Chosen: both replicas. The rates are equal. Forwarding takes 36% off the relay and halves its outgoing traffic, but moves that work to a
storage node, which is the limit once each slot has its own readout process. It also adds a hop to every save, and a silent first replica
would hide the second from the writer, which now picks a spare by comparing the two.

## The first redesign

One event loop thread received, checksummed twice and sent twice, with one read in flight. Storage copied every byte. At 70%
of the roofline, a rack loss in a look-back made `lab` lose 1,134 slot-seconds, with 31% duplicate bytes.

**Every figure from here on is one trial.** They come from five otherwise idle 32-core virtual machines, on which the relay needs
about 1.0 CPU-second per GB, not the 0.72 from which the targets were set. Only the first table alternates two versions, and
its older one is the standby design before these changes, not commit 53c6a88. One machine's host was overloaded (its CPUs waited
for 560 to 1,600 s per run): one slot reached 0.17 GB/s there and `lab` did not start. Its figures are not used below.

### The disk has no single roofline

One thread of synced 32 MiB direct writes gave, second by second, 3.9, 5.9, 2.6, 1.2, 1.0, 0.46, 0.47, 0.46 and 0.44 GB/s.
The virtual disk takes a burst of about 14 GB, and then a tenth of that rate. The relay writes 8.6 GB, so it measures the
burst: 1.2 to 1.6 GB/s of payload. The sustained roofline is **0.23 GB/s**.

This was found last. In both `overload` trials with a timeline, the saved rate fell to 0.2 to 0.3 GB/s after 7 GB of payload. The first
guess was page faults in the writers' memory, which led to the limit on buffering below; the drop stayed. At 70%, a 10 s dump
writes 19 GB and can meet the same limit. Those two benchmarks need a disk with a steady rate. At 30% a trial stays within the burst.

### Results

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

### Changes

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

### Targets at that time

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
