# The log format and its index

## Problem

All slots share one log, so that one sync serves them all. That raises three questions: what one damaged byte may cost,
how a chunk is found without holding millions of objects, and how a restart avoids reading the whole disk.

## Damage

| Option | Why not |
|---|---|
| Length-prefixed records with a checksum | A damaged length hides every later record, and looks like a torn tail. |
| The same with block-aligned resynchronization | Later records survive, but nobody knows what the damaged one held. It may have been a fence. |
| A separate file for fences | A second sync on the failover path, and two files to keep in order. |

Chosen: each commit has its descriptor and records at both ends. A test flips every byte of a commit in turn, and only
the chunk that holds the byte is affected. For 1.5 KB chunks in commits of 120, records, padding and index add 9%.

A torn final commit cannot be told from a damaged one. So nothing is truncated: a restart begins a new file. The first
design answered "absent" for any tick missing from the index unless a file had unreadable bytes. That is wrong after a
rollback, which leaves no trace. Now only a segment received since the node started, or a trim, can prove absence.

## Index

One row per chunk in memory would be 44 bytes, or 3% of the disk with small chunks. Instead, memory has one entry per
segment and file, and the rows are in an index file. With 4.0 GB in 2.4 million chunks of 120 segments, on a shared
32-core virtual machine:

| Quantity | Measured |
|---|---|
| Resident memory of the process | 40 MB |
| Restart, with a nearly full last file to scan and the index files cached | 0.48, 0.40, 0.37 s |
| Longest event-loop delay while writing / while scrubbing a file | 6 ms / 23 ms |
| Full garbage collection | 18 ms |
| CPU per appended chunk, including building the request | 19 µs |
| Reading 1,024 scattered chunks of one segment from the disk | 77 to 80 ms |

## Full disks

A reserve that exists only as arithmetic fails when another program fills the file system. A ballast file that is deleted
on `ENOSPC` hands its blocks to that program. So the reserve is preallocated files that are renamed into the log.
Deleting a log file first needs a checkpoint of the fences in it, which needs space; gap records could have used it all
and made the state permanent. They may therefore not use the last reserve file.

At first, recovered tails ignored `disk_capacity_bytes`. In a soak with 10 MB disks a node then passed its capacity,
probably through them. They may now use only half of the essential reserve.

There is no compaction. Archiving advances all logs together, and compaction would write every byte twice.

## Epochs

At first only a fence raised a slot's minimum epoch. The audit then found, after a short partition, that an old owner had
opened a new segment on a node that no fence had reached, and that already held the new owner's data. No chain listed
that segment, so nothing was lost, but storage had accepted a stale epoch. An admitted append now raises the epoch too.

## Repair

Replacing a node, refilling a rolled-back disk, repairing damage and evacuating are one request: fetch what you lack of
this range. It is bounded and stateless, so the controller can stop between requests when a failover starts, and its
successor resumes where it stopped. A node keeps copies that no chain lists until they are trimmed. That is required
when etcd is older than the disks, and it lets repair use a replaced replica when all listed ones are lost.

## Fuzzing

`python -m tests.fuzz.run_fuzzer TARGET DIRECTORY -max_total_time=240`, with atheris 3.0.0:

| Target | Inputs | Edges covered | Failures |
|---|---|---|---|
| `log-file` | 1,281,710 | 194 | 0 |
| `network-frames` | 519,169 | 225 | 0 |

Random bytes stop at the first checksum, so both targets also seal their input with valid checksums and MACs. The
MessagePack decoder is C code that gives no coverage feedback, which limits how far the fuzzer gets into nested records.
