# Simulating 10 GB/s on one machine

## Problem

Six real slots make 10.2 GB/s, and a dump of them 2.1 TB with both copies. The synthetic front-end encrypted and checksummed every byte, the audit did so again for each copy,
the disk takes 0.47 GB/s, and tmpfs is full after five seconds. The instrument would have been the limit three times over.

CPU seconds per GB, alone, on a shared 32-core EPYC machine under other load. Each cell is the range of three runs.

| | Before | After |
|---|---|---|
| Building chunks | 0.32 to 0.36 | 0.007 to 0.008 |
| The whole front-end over loopback, with the kernel's time | 0.67, on another machine | 0.29 to 0.32 from 4 KiB pages; **0.17 to 0.18** from huge pages |
| The audit of a log file, byte for byte | 1.06 to 1.20 | **0.24 to 0.27** |
| The audit of a checksum disk | | About the cost of building the chunks |

The aim for the front-end was 0.1. Of the 0.17, 0.10 is the kernel's, and most of the rest is the transport's two system calls for each fragment of 1 MiB.
In a cluster the front-ends are also charged for the simulator's routing and for most of the readers' packet handling: 0.27 with one slot, and 0.46 with six on a full machine.

## The generator

A payload is its 16-byte prefix, an AES key stream that depends on the prefix, and from 128 KiB on a range of 256 MiB of constant noise. The key stream fills what whole pages of
noise leave, so it is 16 to 4,111 bytes. The noise is in a memory file, which `sendfile` sends. A table holds the CRC of each of its prefixes, and the CRC of any range follows
from two entries. The front-end never reads the bytes.

| Option | Why not |
|---|---|
| Noise for payloads of every size | Every test cluster and audit would pay 0.3 s and 256 MiB for it. A smaller pool makes the slots of one export repeat each other within a compressor's window. Small payloads are copied anyway. |
| A pool per stream | A slow stream would repeat itself within megabytes. |
| Write each head into the pool in front of its range, so that a chunk is one buffer | A standby and an owner read overlapping ranges at once, and the kernel reads the pages until the peer has them. |
| A second generator for high rates | Tests and benchmarks would see different data. With one threshold, the bytes of payloads under 128 KiB did not even change. |

A stream walks through the noise, so no bytes repeat within 64 MiB, the window of `xz -9`. A deduplicating store would see through it, and this one has none.

**Wrong guess:** that the generator's Python would dominate. It is 4% of the front-end. With 4 KiB pages, a quarter of the time was the kernel's page lookup.

## The audit

It reads each file into a reused buffer and compares it with `memcmp`, piece by piece, with the heads and the noise. Mapping the file would save the copy, but a simulated power loss
truncates files under a running audit, which would end it with SIGBUS. `tests/unit/sim/test_checksum_disk.py` stores ten kinds of wrong, missing, misplaced and duplicated bytes with
valid checksums on both kinds of disk, and the audit reports each.

## The checksum disk

It subclasses the real disk, and the simulator's agent installs it before it forks the storage nodes. No production code knows of it.

| Decision | Alternative, and why not |
|---|---|
| Sparse log files with the real layout, and the checksums at the start of each hole | A table in memory would look like a leak of the node's, and would not survive a restart. A side file needs its own sync to stay consistent under a power loss. |
| The disk computes its own CRC of every byte | Trusting the node's check would miss a buffer that is reused between that check and the write, which is the likely bug of a zero-copy path. It costs 0.2 to 0.4 CPU-seconds per saved GB, where a direct write costs 0.06. It counts in `capture_cpu_s_per_gb`, and is also reported alone. |
| The audit compares the kept checksums with the generator's | Comparing at the write would put the generator and its 256 MiB into every storage node. Reads compute their noise on demand, for the same reason. |

After `wipe-disk` on a server with checksum disks, repair restored both copies of a 740 MB dump, and the audit and `verify` passed.

## The simulator's own cost

One plain `sendfile` stream in 1 MiB pieces, on the loaded machine. Each cell is the range of three runs.

| Path | GB/s | Sender, CPU-s per GB | Receiver |
|---|---|---|---|
| Loopback | 6.4 to 6.9 | 0.06 to 0.07 | 0.14 to 0.15 |
| Two veth pairs and the hub | 4.6 to 5.0 | 0.08 to 0.18 | 0.18 to 0.20 |
| The same with a fault's nftables rules | 4.3 to 4.5 | 0.08 to 0.18 | 0.20 to 0.22 |
| MTU 9,000 | 4.4 to 5.0 | 0.10 to 0.14 | 0.19 to 0.21 |
| MTU 65,535 | 4.2 to 5.0 | 0.12 to 0.16 | 0.18 to 0.20 |

So one connection carries 2.5 slots, and the hub adds about 0.1 CPU-seconds per GB to each hop, which is charged to the processes. The MTU does not matter, because veth passes 64 KiB
segments whole. The sender's cost follows the number of acknowledgements, which varied from 1 to 16 per MB between runs. BIG TCP (up to 500 kB), `TCP_CORK` and `SO_RCVLOWAT` changed
nothing beyond that variation, so the network stays as it was. Answering the intercepted disk calls takes 0.06 to 0.08 CPU-seconds per saved GB, in the servers' init processes.

## The same load on 0.3.1

The benchmark needs the generator and the disk, and the simulator cannot boot another version's daemons. So the instrument is carried back instead. Commit 07bf5224
is commit 21c2ec3b with commit e4a13f58 applied to it, and with huge pages for the noise, which 0.3.1's buffers lack. Outside `sim/` and `cli/bench.py` it changes six lines, which let a
front-end send a chunk from several buffers:

```sh
git diff 21c2ec3b 07bf5224 -- src ':!src/runctl/sim'
```

Install both checkouts with the same interpreter, and run the same command in each in turn. To be fair to 0.3.1:

- Use `--no-fault` and a `--slot-rate` that it sustains, so that no time goes into data that is lost.
- Subtract `checksum_disk_cpu_s_per_gb` from both. The baseline's disk has the slower CRC library.
- Both figures include the fixed cost of the idle writers, the idle nodes and the slow slots.
