# The speed of archiving, `verify` and `export`

The targets were 500 MB/s per archiver with all archivers working on one dump, until the disk is the limit, and a quarter of release
53c6a88's time for `export` of a 1 GB dump and for `verify` and `export` of a 5 s run of 6,000 slots. **The two for the run are met.
The two for the dump are missed.**

## Results

The figures come from the functions of `runctl.sim.bench.archive`, on a 32-core virtual machine (AMD EPYC) that ran nothing else, with
12 underground servers and the data on tmpfs, which makes them CPU ceilings. At least 20 GiB of memory was written once beforehand. The
versions alternated. An archiver counts as busy until its file is synced and verified. No trial lost a tick.

| | Release | Commit 35f17a8 (dump), 5924bd1 (run) | Ratio of medians |
|---|---|---|---|
| 1 GB dump of 600 slots: from its completion to two copies | 30.3, 30.0, 30.0 s | 2.8, 2.6, 2.6 s | 11.5 |
| Rate of each busy archiver | 61 and 90 MB/s, on two | **146 to 299 MB/s,** on six | |
| The same with one task per archiver, as now; one trial | | 2.3 s, and **296 to 325 MB/s** | |
| `export` of the dump | 4.66, 4.91, 4.88 s | 1.69, 1.74, 1.71 s | **2.9** |
| `verify` of the dump | 3.41, 3.67, 4.07 s | 1.26, 1.39, 1.61 s | 2.6 |
| `verify` of the run | 16.5, 18.7, 18.5 s | 4.6, 4.5, 4.0 s | 4.2 |
| `export` of the run | 19.7, 23.5, 23.3 s | 3.5, 4.0, 3.9 s | 6.0 |

- For the run, each version had one cluster, both ran at once, and the commands alternated. The first pair of `verify` has a ratio of only
  3.6. The new version's controllers used more than a core throughout, and its archiving took 65 s, in 11 s of which an archiver was busy.
  The release had not finished archiving after 70 s, when its first command started.
- On `large` with all its servers, one `verify` took 4.1 s and one `export` 3.5 s, after 16 s of archiving. That was not alternated;
  `command-latency.md` has 29 s and 33 s from before the release.
- With the whole cluster on one ext4 disk, the six archivers stored 2 GB in 2.0 and 2.1 s, at 131 to 214 MB/s each. That is about 90% of the
  1.1 GB/s that direct writes reached on another machine of this type, so the disk is the limit there. `export` took 1.68 and 1.73 s.

## Archiving: roofline, profile and obstacle

One core copies 1,230 MB/s to the page cache and hashes 1,310 MB/s. A new file needs both in series, because HDF5 rewrites its start when it
closes, and a copy overlaps them. So the roofline is 635 MB/s for a new file, 1,230 MB/s for a copy and 840 MB/s for equal parts.

At first, a file of 160 MB took 1.5 to 2.0 s to write, 0.18 s to verify and 0.21 to 0.28 s to copy. I had expected the archiver to be the
limit, but it was the storage nodes. This dump is about 60,000 chunks of 14 KB, and four threads exchanged the GIL at each `pread`.

| Change | Gain by itself |
|---|---|
| One thread at a time reads spans, after `POSIX_FADV_WILLNEED` on all of them | In a model of the node's read loop, 2.7 and 1.7 CPU s/GB became 0.9 on tmpfs, and 4.6 and 3.0 s/GB of wall time became 1.9 and 1.6 on the disk. The lock alone doubled the time on the disk. In the cluster, with the next change, storage CPU time fell from 5.4 s to 3.1 s. |
| Reads of 2 MiB instead of 1 MiB | One `Transfer` from a mock node over TCP, medians of five: 329 to 405 MB/s with 14 KB chunks, and 463 to 489 MB/s with 1 MB chunks |
| Twelve logs in progress instead of six | None: 386 and 494 MB/s. Not kept. |
| Read the replica with the fewest reads in progress | 221 to 267 MB/s became 241 to 270 MB/s, which is within the noise |
| Two tasks per archiver (commit 410a30f), so that one file is hashed while another is written | **A loss:** about 250 MB/s against 310 MB/s, and 10.4 s of CPU time against 8.9 s. Reverted. |
| A new file stays in the page cache for its copy; an archiver without a rate limit is polled every 0.1 s | Not measured separately |

The obstacle is the archiver's GIL. With two tasks, py-spy found it held for 0.56 s while an archiver wrote and copied its share of about
330 MB, for which the target allows 0.66 s in all. The time is spread thinly: of 281 samples, 33 are the event loop, 18 join chunks, and
no line of the HDF5 writer has more than 12. Per-chunk and per-log work matters, because a dump of 24 slots gave 219 to 632 MB/s, but one
busy slot then dominates a file. The next step would be a process per task. It was not built.

## `export` of a dump: roofline, profile and obstacle

The target is 1.2 s. The files are created after 0.5 s, which is the command's start-up, the plan and the import of h5py. A bare uvicorn
server spends 0.8 s per GB on TLS and sockets, and a bare client 1.2 s, so three servers and four files have a roofline of about 0.8 s on
tmpfs. The disk's is 1.4 s.

| Change | Gain by itself |
|---|---|
| The command forks its workers | 2.24, 2.20, 2.28 s became 1.83, 1.91, 2.03 s, and 6.6 s of client CPU time 4.9 s |
| `http.client` decrypts a page into its final buffer; httpx's transport copies it five times | 2.00, 2.05, 2.04 s became the same 1.83 to 2.03 s, and 5.7 s of CPU time 4.9 s |
| A worker's threads use different API servers | None at that stage: 1.90, 1.92, 1.93 s without it |
| Two or six threads per worker instead of four | None: 1.94 to 2.04 s |
| The API server sends a page in writes of 256 KiB | On a bare server, 1.02 to 1.16 CPU s/GB became 0.68 to 0.84 |
| Batches of 256 KiB instead of 4 MiB from the TLS socket to httpx | A loss: 2.0 CPU s/GB against 1.6 |
| Four child processes decrypt for each worker, which had been limited to 220 MB/s | About 1.85 s became 1.71 s, in different clusters, for 1.3 s more of client CPU time |
| The API server keeps the layouts and locations of archived ranges for 2 s | Not resolved, because the host was contended in that trial. A page needs no query instead of two. Before it, a saturated controller's timeouts had failed an export. |

The API servers are now the likely limit: together they use 2.8 s of CPU time, or 0.9 s each. Per export, one server's event loop took
0.21 s to send, 0.18 s to encrypt and 0.15 s inside uvloop, and its threads 0.13 s to receive and checksum. Python's `ssl` encrypts only on the
loop's thread, through two memory buffers. Reaching the target needs more API processes, or clients that read from the archivers, which
would end the rule that a client needs only the HTTPS API.

## An archiver's memory

In one chaos trial an archiver grew by 84 MB. Daemons raise glibc's trim threshold to reuse large buffers, and call `malloc_trim`
periodically. That call does not shrink the top of a thread's arena, so each executor thread kept its largest buffers, and the process grew
as more threads had handled a large file. A loop that wrote, copied and deleted 40 files with 12 executor threads grew from 64 to 202 MiB.
With `M_ARENA_MAX` set to 1, it grew from 63 to 65 MiB. The chaos trial was not repeated.

## The first round

These figures are from a shared 32-core virtual machine (AMD EPYC) at load
averages of 32 to 88, with the data on tmpfs. Each version had one cluster at a time, not alternated. Archivers run at nice 10,
so their wall times suffer most. CPU times of daemons include their idle work.

### Archiving a 1 GB dump of 600 slots on six archivers

The release wrote one file, on one archiver, under the rate limit for runs: 100 MB/s for all archivers together.

| | Release | After |
|---|---|---|
| From the dump's completion to two copies | 31.4 s | 5.1, 4.9 s |
| Archivers that stored a copy | 2 | 6 |
| Rate of each while busy | 57, 88 MB/s | 63 to 179 MB/s |
| Archiver CPU time | 11.2 s | 10.1, 10.7 s |

Three changes are in that figure. Dividing the dump by slot and lifting the limit were not timed separately: under the limit,
2 GB take 20 s however many archivers work. The third keeps six logs, or six ranges of a copy, in progress, and a copy hashes each
range as it is read back. It was timed alone and alternately on one `Transfer` of 400 MB at normal priority, without a network,
in MB/s:

| | Release | Overlapped | Also hashing during the next read |
|---|---|---|---|
| Write, tmpfs | 230, 251, 243 | 303, 324, 303 | 329, 314, 316 (283, 309, 301 just before) |
| Copy, tmpfs | 387, 410, 417 | 857, 950, 1,077 | Not changed, yet 757, 450, 533: that is the noise |
| Write, disk | 136, 168, 153 | 309, 231, 266 | |
| Copy, disk | 320, 258, 229 | 627, 406, 426 | |

A write has two phases in series. py-spy gives their longest threads, in seconds per GB: 1.4 in the HDF5 thread, of which 1.0 is
the copy to the page cache; then 0.6 to 0.8 for SHA-256. So its roofline here is about 480 MB/s. The phases cannot overlap,
because HDF5 rewrites the start of the file when it closes. A copy's roofline is that page cache copy, about 1,000 MB/s. An
archiver that does both in equal parts could reach 650 MB/s, and the rates above give 470 MB/s on tmpfs and 340 MB/s on the
disk.

### Many short logs

In the release each log cost a catalogue query and an archiver request, and in `export` also an HTTPS request and a layout query.
With 6,000 slots on 12 servers it took 16.3, 12.5 and 13.4 s for `verify`, and 33.5, 27.7 and 79.8 s for `export`. On this loaded
machine the current version's controllers stalled with 2,400 and 6,000 slots on 12 servers, so the comparison uses 1,200. In seconds:

| | Release | Up to 128 logs per request | Also files of about 400 logs |
|---|---|---|---|
| `verify` | 2.91, 2.52, 2.39 | 1.93, 1.78, 1.85 | 1.38, 1.15, 1.08 |
| Its API and archiver CPU time | 1.1, 1.9 | 0.5, 1.2 | 0.5, 1.1 |
| `export` | 3.99, 4.24, 4.52 | 2.64, 2.71, 2.72 | 1.53, 1.77, 1.70 |
| Its API, archiver and client CPU time | 2.8, 2.1, 11.1 | 1.0, 1.4, 7.2 | 0.6, 1.3, 6.8 |
| Archiving | 8.6 | 7.0 | 3.6 |

Both `export` columns include the client changes below, and eight workers instead of four. Start-up, about 0.5 s of `verify` and
1.1 s of `export`, does not grow with the slots, so the ratios should be larger at 6,000. An earlier attempt at batching
(`command-latency.md`) gained nothing because it stopped at the API server: the limit is one archiver's h5py time per log.

### Exporting a 1 GB dump

| | Wall time (s) | Client CPU time (s) |
|---|---|---|
| Release | 4.6, 4.8, 4.6 | 10.9, 11.2, 11.5 |
| Six files, and several logs per request | 3.4, 3.9, 3.9; in a later cluster 5.7, 5.4, 4.9 | 10.1 to 12.7 |
| Workers keep freed buffers (`mallopt`), in that later cluster | 3.6, 3.3, 3.3 | 9.0, 9.1, 8.8 |
| The parent does not import h5py; workers call `gc.freeze` | 4.2, 4.6, 4.2, at a higher load | 8.2, 8.9, 8.3 |

I guessed that the controller's query throttle was the limit, but a layout query took only 14 to 42 ms during an export. The first
byte is written after 1.1 s, which is the start-up of the command and then of its workers, and is almost all of the 1.25 s target.
Each of the four workers then moves 100 to 200 MB/s. Of 1,200 client samples, 258 are `SSLSocket.read`, one 16 KiB record per
call, 212 are imports, about 130 are HDF5 writes and about 120 are copies in the HTTP client. Three API servers spend over 3 s
together, mostly on TLS and sockets, so with any number of workers the roofline is about 2.1 s. Getting below it needs workers
without imports of their own, more than one file per module, and a path that bypasses the API servers.
