# Why a byte costs more on a full machine, and what one slot waits for

## Problem

Six slots of 1.7 GB/s saved 5 to 6.4 GB/s on 32 cores, at 2.6 to 3.3 CPU-seconds per GB, where one slot cost about 1. Three slots never caught up, with 19 cores idle.
The suspects were page faults, the caches, the GIL, duplicates and futile reads. Unless a line says otherwise, each figure here is **one trial** on a quiet virtual machine with 32 CPUs of an EPYC
of family 25 (Zen 3), with checksum disks, so it is a CPU ceiling. Trials of the same code differ by about 5%. [The breakdown](real-rate-breakdown.md) has the final results.

## The limit is memory

A C loop over 256 MiB of huge pages per thread gives these totals:

| Threads | 1 | 4 | 8 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|
| Additions, relative to one thread | 1 | 4 | 7.5 | 14 | 19 | 21 |
| Read, GB/s | 18 | 51 | 53 | 91 | 105 | 108 |
| Copy, GB/s | 9 | 24 | 33 | 39 | 40 | **41** |

So a copy takes 7 times as much CPU time with 32 threads as with one. A saved byte is copied twice, and read again by each of the two checksum disks. That allows 1 / (2/41 + 2/108) = 14.9 GB/s, and 13.1 with the
local node's own pass. The kernel's networking comes on top. Pairs of plain processes on the simulator's network, which only `sendfile`, receive, checksum, and checksum again as a disk would, gave:

| Pairs | Sender, CPU-s per GB | Receiver | GB/s for one hop | For the two hops of a saved byte |
|---|---|---|---|---|
| 1 | 0.16 | 0.24 | 4.2 | |
| 16 | 0.26 | 0.72 | 21.8 | **10.9** |

That program's cost rises 2.5-fold too, without a protocol, a GIL shared by threads or a control plane. **So the rise is the machine's, and the target of 10.2 GB/s is 94% of what it can do for this instrument,** before any catching up.
The earlier limit of 13.5 GB/s had one pass fewer and no routing.

## What each change gains

Six slots without a fault, a look-back of 2 s and a dump of 8 s. "No help" is a patch that keeps standbys from helping.

| Variant | GB/s | CPU-s per GB | Adopted |
|---|---|---|---|
| Before | 6.8 | 2.51 | |
| A: one verification of a shared buffer, no buffer freed, no help | 7.5 | 1.95 | The first two |
| B: A with 300 instead of 144 MiB in flight | 7.7 | 2.06 | 288 MiB |
| C: B with BIG TCP and an MTU of 9,000 | 7.4 | 2.08 | No |
| C with `SCHED_BATCH` for the transfer threads | 7.7 | 2.03 | No |
| C with segments of 4 MiB, or with `MSG_WAITALL` for 8 MiB | 7.5, 7.5 | 2.10, 2.11 | See below |
| C with `send` instead of `sendfile` in the front-ends, and in the writers too | 6.5, 5.2 | 2.47, 3.20 | No |
| *On another host:* the adopted changes, with stripes | 7.3 | 2.34 | |
| The same with no help | 8.1 | 2.11 | No |
| With help, and each slot's processes pinned to four CPUs, or each kind of process to its own | 7.3, 7.8 | 2.29, 2.39 | No |

The three parts of A were not measured one by one. Help costs 10% here, because all servers share one memory and a helper adds nothing. It stays, because a real standby has its own.
The rows with `send` are the best evidence for the limit: each further copy lowers the rate about as the formula above says, by 16 and 30% where it predicts 27 and 42%.

- **The local node no longer reads every byte.** It writes the memory that the writer has just verified, so its pass could only find a buffer that was reused too early, or a bit that flipped in those milliseconds.
  A receive fills a buffer from its start, so the first chunk shows the former. The latter could always happen after the pass too, and the other copy and the scrub cover it. This reverses a choice of [local-copy](local-copy.md).
- **A fast flow keeps its buffers.** The pool freed whatever had not been used for 3 s, and a real slot's messages of 17 to 51 MB used two pools. Zeroing new pages was the largest kernel function
  in several profiles on a busy machine, at up to 0.7 cores per slot. Now these sizes share a pool, which keeps one spare buffer for each 8 acquisitions.

## What one slot waits for

With 288 MiB in flight and striped appends, one slot drained 2.55 GB/s (two trials) with 26 cores idle. 480 MiB gave 2.45: the reads only took longer. Four parallel reads were slower than one plain stream.
Samples of `/proc/PID/task/*/syscall` on a busy machine showed why. The writer's threads woke 70 times per message. On average 0.8 of them slept for the GIL and 1.1 waited for a core, while the event loop used only a third of a core.
Each MiB took two or three calls that release the GIL, and a thread that sleeps for it loses much more than the holder's time.

| Change | Gain |
|---|---|
| Segments of 8 instead of 1.25 MiB | The drain rose from 2.55 to 2.93 GB/s. |
| That, and one running checksum per segment instead of one call per chunk. The chunks' stated checksums must combine to it. | The transport alone, with four parallel reads and a loop that is busy for 3 ms per reply, on 4 cores of a busy machine: 3.3, 3.7 and 4.3 GB/s became 3.6, 4.6 and 5.2, and 36 sleeps per message became 18. |
| All changes together | The drain is 2.75 to 2.90 GB/s, on another host and with a shorter backlog. So the running checksum has no measured gain in a cluster, beyond that of the segments. |
| Small reads precede a real slot's backlog, which could take every connection | Shown by a test of the core, and not measured alone |
| Only the latest of several parallel reads asks for more | A slot that had caught up made 162 requests a second for 50 intervals. Not measured alone. |

## Wrong guesses

- **That BIG TCP had failed for lack of tuning.** `sendfile` and `splice` put each 4 KiB page into its own fragment, even from a huge page, and a packet has 17. So packets stayed at 50 kB.
  With `send` they reached 500 kB, and one stream cost less than with `sendfile`: 0.24 to 0.31 against 0.37 CPU-seconds per GB on a busy machine. With 16 streams it carried 17 instead of 29 GB/s. A gain on an idle machine reversed on a full one.
- **That idle cores meant a serial stage.** Six slots leave 6 to 9 CPUs idle while dozens of threads are runnable, but neither more bytes in flight nor pinning used them for more than 6%.
- **That a profile of Python would show a hot spot.** It is flat. The event loops and the threads' Python are 5 of the 23 busy cores, and no function has a twentieth of that.

## Not tried

A node could receive, verify and write a message in pieces that stay in the cache. A copy into a hot buffer ran at 109 instead of 41 GB/s. But the node would write before it has admitted and verified the whole append,
and a real disk's write of each piece would stall the receive.
