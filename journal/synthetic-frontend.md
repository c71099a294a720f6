# The synthetic front-end

## Problem

The front-ends share the machine with the system under test, so their cost distorts every figure. `lab` has 60,000
fragments a second and `large` 600,000; an alert asks for 5 s of all of them at once; and the throughput benchmark needs
more than 1 GB/s from one process. The audit must know every byte that was produced, read or not.

## Decision

A fragment is a pure function of the seed, slot, stream and tick. The ring is a pair of bounds that follow the clock, and
a read computes what it returns. The ledger holds the parameters and the produced tick ranges, and the audit computes the
bytes again.

Rejected by estimate, without building them:

- A real ring in memory. The raw stream is produced all the time and read only in dumps, so `lab` would hold 1 GB and
  generate 100 MB/s while idle.
- A ledger with a checksum per fragment: 1 MB/s on `lab` and 10 MB/s on `large`, on the disk that is being measured.
- Slices of one random pool as payloads. A compressor with a long window finds the repetitions.

Payloads are the AES-GCM key stream with the 16-byte prefix as nonce: one library call per fragment, measured at 1.3 µs
for 300 bytes and 132 µs for 1 MiB. Streams under 1 KiB per grid interval send empty fragments between 1 KiB ones, which
saves that call and keeps the prefix a small part of the payload.

## Measurements

One process and one reader on loopback, 3 s each, on an otherwise idle 32-core virtual machine; single runs.

| Case | Result |
|---|---|
| 600 slots at `lab`'s dump rate, one connection per slot, 10 Hz | 0.71 core |
| 600 slots at `large`'s dump rate, one connection per slot, 2.8 Hz | 0.23 core |
| 1 MiB fragments, reads of 4 MiB and of 16 MiB | 0.57 and 0.76 GB/s |
| The same, with glibc's `mmap` and trim thresholds raised | 1.31 and 1.37 GB/s |

The wrong guess was that generating bytes would be the limit. For large fragments it was page faults: glibc returned each
freed reply to the kernel. For small ones, generation is 35 µs of the 118 µs that a request costs, and the allocator
setting changes nothing.

## Details that mattered

- With empty rings at the first start, an alert within 5 s of `sim up` would lose part of its look-back as
  `frontend_down`. Real hardware runs before the cluster does, so only a restart begins empty.
- Each process could derive its clock from the wall clock, but a step between two starts would then split the
  front-ends. The offset from the monotonic clock is written once per boot to a shared file.
- Reads of large fragments are generated in threads, directly into a memory file that `sendfile` sends. That replaced the
  read-ahead; [data-path.md](data-path.md) has the figures, and why one front-end process still limits one fast slot.
