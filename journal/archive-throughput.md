# The speed of archiving, `verify` and `export`

The targets were 500 MB/s per archiver with all archivers working on one dump, and a quarter of release 53c6a88's time for
`export` of a 1 GB dump and for `verify` and `export` of a 5 s run of 6,000 slots. **These measurements show none of them met.**

`python -m runctl.sim.bench.archive` gives the cluster figures. They are from a shared 32-core virtual machine (AMD EPYC) at load
averages of 32 to 88, with the data on tmpfs. Each version had one cluster at a time, not alternated. Archivers run at nice 10,
so their wall times suffer most. CPU times of daemons include their idle work.

## Archiving a 1 GB dump of 600 slots on six archivers

The release wrote one file, on one archiver, under the rate limit for runs: 100 MB/s for all archivers together.

| | Release | Now |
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
disk. Two tasks per archiver would overlap the phases. That changes the poll protocol, and was not built.

## Many short logs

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

## Exporting a 1 GB dump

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
