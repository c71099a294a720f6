# The UDP gateway

## The problem

Eight WIBEth streams are 244,000 datagrams and 1.76 GB/s, and must fit two cores together with their server. A prototype that received straight into one ring needed
0.33 CPU-seconds per GB, or 0.58 cores. Checksums, a copy to sort the streams and `sendfile` bring the estimated floor to about 1.2.

## The design

A link's streams share a port, so a datagram's ring is known only after it has been read. One process per port reads up to 128 datagrams with `recvmmsg`, sorts them by source
with NumPy while they are in the cache, and passes each run of consecutive frames to the library. Python runs once per run. The server is another process, so no transfer holds a receiver's GIL.

`python -m tests.benchmarks.udp_gateway --duration 8 --ring-depth 2`, on a busy EPYC VM, with senders and readers on two other cores. Each row changes one thing:

| Variant | Receivers, cores | Server, cores | Dropped frames of 1.95 million |
|---|---|---|---|
| As built: two ports, buffers of 0.25 s | 0.88, 0.94 | 0.53, 0.56 | 0, 0 |
| All eight streams on one port (one run of 10 s) | 0.82 | 0.55 | 0 |
| No pause of 1 ms after a short batch | 1.10, 1.06 | 0.53, 0.54 | 0, 0 |
| Copies instead of `sendfile` | 0.77, 0.83 | 1.01, 0.91 | 0, 0 |
| Buffers of 4 MiB (4.8 ms), this machine's `rmem_max` | 0.70 to 0.97 | 0.44 to 0.53 | 14,006 to 103,239 in five runs |

The server's share includes both ends' loopback TCP processing. In the runs with small buffers and no late frame, `gap_ticks` was at most 2,048 times `kernel_drops`, and in some exactly that;
the counter also includes drops just outside the range that was read.

I guessed that the small buffer's drops came from the server's threads taking a receiver's core. Niceness 10 for the server (27,540 to 39,745 drops), a scheduler slice of 0.3 ms for the receivers
(2,520 to 117,679) and both (70,327 to 121,911) did not help, in three runs each. The senders' own bursts after a stall are the likelier cause. So the gateway asks for a buffer of 0.25 s, and warns below 20 ms.
Several sockets per port would multiply the buffer without privileges, but their backlogs would have to be merged in order; I did not build that.

`UDP_GRO` would save about 0.17 cores by the prototype's figures. It is off because it hides datagram boundaries, so two half frames could pass as one, and because the kernel would count drops in aggregates.

## Sustained packet loss

A tester dropped 1% of one slot's frames in a dump on `small`: 300 gaps a second. Each gap is a batch, an extent and a loss record, so the cell was `degraded` after 4 s, other slots were evicted, and a quarter of the
frames that did arrive were lost. I had tested exact gaps only against a ring, and a few against a cluster.

| Option | Verdict |
|---|---|
| Widen gaps over the frames between them | It discards data that cannot be replaced. |
| Let a fragment cover its holes, as DUNE's do | An opaque payload then hides where they are. |
| Make the cluster faster per gap | 1% on 600 slots is 180,000 records a second, which no etcd holds. |
| Holes inside a chunk's index, with only their sum reported to the cell | The right design. It changes the log, the archive and the accounting, and [was built later](frequent-gaps.md). |
| A budget of 100 gaps and then one a second; beyond it, empty fragments with the same bounds | Built first, and since removed. Gaps of 0.1 s or more are always listed. |

With the budget, the same dump stored 907,002 of 907,002 received frames, stayed healthy, and moved no slot (one run). It listed 30 of about 9,000 gaps, so the dump is rightly `incomplete`, but `lost_ticks` was far too low, and a
front-end that does not use the library could still overload a cell. [Stored gaps](frequent-gaps.md) replaced that budget.

## Replay

It writes into real rings, so that a restart cannot change what was served. With 600 slots, all logs at first read their next 10 s at the same instant, and the rings stood still for 1.9 s. A phase per slot, and
reading the first parts before the start is chosen, cut that to 0.5 s, at 0.85 cores. One WIBEth stream takes 0.2 cores.

## Real frames

The two ProtoDUNE-HD frames in `test/fixtures` of github.com/brettviren/dune-daq-codec (run 27980) were sent within a full-rate stream, with `tick_offset`, to a simulated cluster. The export had their exact bytes,
and all 8,192 samples matched that repository's reference values. The files state no licence, so they are not in this repository.
