# The local copy, and what a saved byte costs

## Problem

Readout and storage of 0.3.1 needed about 2 CPU-seconds per saved GB without disk writes, and one slot drained a backlog hardly faster than the detector filled it. The aim was half of that cost, and twice the rate.
`perf` gave 22% to the kernel's three receive copies, 40% to the rest of the kernel, 20% to Python and 15% to checksums. So no single change could halve it.

## Method

Three servers in three racks save a dump of 1.7 GB/s for 7 s, or drain a look-back. A patch skips the bulk writes, so these are CPU ceilings and have no audit. The cost is that of all readout and storage
processes, idle ones included. 0.3.1 has [the new synthetic front-end](real-rate-instrument.md), whose huge pages make its receives cheaper too. The machine is a quiet 32-core EPYC virtual machine, on
which two clusters ran at a time, each on 16 cores. Each cell lists all three trials. Not all variants ran on the same 16 cores.

## What each change gains

At commit 9c5f2f42, the writer still read a grid interval of 34 MB in two or three parts, and sent each in one or two appends. Each row changes one thing.

| Variant | CPU-s per saved GB | Drain, GB/s |
|---|---|---|
| 0.3.1 | 1.64, 1.92, 1.89 | 1.74, 1.85, 1.80 |
| 9c5f2f42 | 1.29, 1.29, 1.30 | 1.96, 2.14, 2.03 |
| Without the local copy: TCP to the same node | 1.55, 1.87, 1.87 | |
| Without huge pages for memory files | 1.54, 1.43, 1.50 | |
| With `crc32c` instead of `fastcrc` | 1.30, 1.27, 1.22 | |
| Without segments: checksums after up to 16 MiB | 1.32, 1.28, 1.35 | |
| One append per reply | 1.20, 1.17, 1.13 | 2.16, 2.19, 2.22 |
| That, and one read per grid interval | **1.05, 0.98, 1.02** | 2.42, 2.41, 2.39 |

So the local copy gains 0.5, the message size 0.3 and huge pages 0.2. **The faster library and the segments gain nothing measurable here,** although the library alone is twice as fast (49 against 24 GB/s from the cache, and 24 against 11
from memory), and a prototype gained 0.15 from a faster library with segments on a Xeon. Segments of 0.5 to 32 MiB cost a node the same within 5%. They stay, because decoding the header first also replaced the code that combined the chunks' checksums. The library stays for CPUs
like that Xeon, where this was not measured.

**The wrong guess was that the threads' structure mattered.** The plan was a thread per connection that never returns to the event loop. But the pool's threads were long-lived already, and the GIL was held for under a fifth of the time.
What costs is each message: about a millisecond in each process, nearly all of it in the first instructions after its five wake-ups, with a flat profile. [Small appends](small-append-cost.md) show the same. Fewer, larger messages remove that,
and needed no new mechanism. Caching the buffers' `ctypes` types changed nothing, and was dropped.

## What is not met

The best row is 54% of 0.3.1's cost, where the aim is 50%, and 1.3 times its drain rate, where the aim is 2. The writer has both changes of that row now, and also a limit of 144 MiB in flight. That combination,
six slots and tmpfs have not been compared with 0.3.1. In one drain with that limit, on a busy machine, the rate was 2.2 GB/s and no thread was busy for more than a quarter of the time. So the next things to try are a larger
`MAX_PIPELINED_BYTES`, which holds only four grid intervals, and a lower `MIN_STRIPING_DELAY_S`.

## How a buffer gets to the node

| Option | Verdict |
|---|---|
| A Unix socket with the same frames, and descriptors beside them | **Chosen.** Authentication, keepalives, ordering and pinning stay as they were. The writer's code does not know of it. |
| Keep TCP, and let the node open `/proc/PID/fd/N` | It needs permission to trace the writer, and a reused PID or descriptor would name the wrong file. |
| A socket file in the node's directory | The writer would need each disk's path, a failed or full disk would take the socket with it, and a killed node would leave it behind. An abstract name belongs to a network namespace, which also separates the simulator's servers. |
| One shared arena for the connection's lifetime | A buffer that a paused node may still read could not be given up by itself. |
| The node keeps its mappings | 0.166 instead of 0.182 CPU-s/GB in the local node, which is 2% of the whole. It needs a protocol or a timer that ends them, and a mapping per message cannot leak. |
| The node verifies on its event loop, without a thread | 0.164 instead of 0.182. A queue of ten messages would block the loop for 20 ms. |
| The node trusts the writer's verification | Not built. The node's pass is what would reveal a buffer that was reused too early. |

Anyone can bind an abstract name. A process that relayed the frames to the node's TCP port would pass the handshake, and get writable descriptors. So both ends compare `SO_PEERCRED` with their own user.

The reply ends the node's use of a buffer. A separate release message would be safe for any handler, but costs two more wake-ups per append, and one reference cycle in the node would stall the writer's pool.
So only requests share files, and only storage nodes listen locally.

## What went wrong

- **A failed write kept the writer's buffers.** `tests/cluster/storage/test_local_copy.py` found that at its first run. The error's traceback referred to the thread pool's frame, which referred to the future, which held the error.
  An idle daemon almost never collects old cycles. The same cycle kept the buffer of each interrupted receive, and both were in 0.3.1 too.
- **A fast connection closed itself.** More than 256 MiB in the send queue meant a peer that does not read. But a fast slot's window was larger, and bytes count until the sending thread returns. Now the queue must also be a second old.
- **Fresh memory is the largest cost of a short trial on a virtual machine.** The host takes free pages back, so a new huge page cost 2.6 CPU-seconds per GB, and ordinary ones 0.96. The first slow reads enlarged the backlog, that filled the
  window with new buffers, and the standby began to help with its own. Identical trials of 6 s cost 0.97 to 1.8. Hence the writer's limit on bytes in flight, and a benchmark machine whose memory was touched beforehand.
- **Combining two checksums took 28 µs in the writer, and would take 4 with warm caches.** Its tables were lists of Python integers, which each bulk copy evicted. They are arrays now, with at most three look-ups for a fragment. That gain was not measured alone.
- **Memory files under 4 MiB first kept ordinary pages,** to spare low-rate daemons. Mapping those made the local node dearer than a remote one: 0.42 against 0.35 CPU-s/GB for messages of 4 MB. The limit is 2 MiB now.

## Reads and repair

A node read each chunk through the page cache into a new `bytes`, and copied it again into the socket. Large chunks now go by one `O_DIRECT` call per run into a memory file, and leave by `sendfile`.
These are single runs of 0.5 to 0.6 GB between two daemons, on a busy machine's shared disk.

| | Before | After |
|---|---|---|
| The source's CPU-s/GB, one reader | 0.98, 0.80 | 0.51, 0.52, 0.44 |
| GB/s, one reader | 0.85, 1.00 | 1.15, 0.97, 1.14 |
| GB/s, three readers | 0.97, 1.26 | 1.70, 1.50, 1.77 |
| GB/s, a repair copy on the same disk | 0.70, 0.76 | 0.59, 0.70 (reads of 16 MiB), 0.52 |
| GB/s, a repair copy on tmpfs | 1.01, 1.04, 1.18 | 0.97, 1.05 (reads of 16 MiB) |

**Repair did not get faster,** and on the disk it may be slower, because the kernel no longer reads ahead. A copy has one read and one write of 4 MiB in flight, so it reaches a third to a half of what the same node takes from a writer.

Two changes were not adopted, because the overloaded machine could show no gain. Commit b136f11c divides a fast copy among up to four pipelines. Commit 65628dea gives
each call to the thread that was idle last: with one shared queue the threads take turns, and each call wakes a second thread for nothing.

## One slot and six, beside 0.3.1

Three alternating trials on a quiet machine of 32 cores, with the source of d83821f0 against 07bf5224. All are CPU ceilings. The rate is the total of all slots.
In the first trial of the new code, the machine's CPUs waited 131 s for their host, against at most 5 s in the other five.

| CPU-s per GB, readout and storage | New | 0.3.1 | Ratio of the medians | Target |
|---|---|---|---|---|
| One slot, 1.7 GB/s, writes skipped, unaudited | 1.53, 0.99, 0.97 | 1.84, 1.93, 1.57 | 54% | 50% |
| Six slots, the same | 3.53, 1.15, 1.22 | 2.29, 2.50, 1.77 | 53% | 50% |
| One slot, 1 GB/s, tmpfs, audited | 2.93, 2.04, 2.04 | 3.10, 3.19, 2.72 | 66% | 65% |
| Six slots, the same | 6.77, 2.25, 2.40 | 3.12, 2.88, 2.88 | 83% | 65% |

One slot drained a backlog at 1.56, 2.34 and 2.59 GB/s, against 1.97, 2.10 and 2.04. With 400 MiB in flight and a striping delay of 4 ms, it reached 1.59, 2.73 and 2.73.
