# Repair, archiving and `export` for slots of the real rate

## Problem

These had been timed only with 600 slow slots, in chunks of 14 kB. `python -m runctl.sim.bench.archive --case real-rate --directory /dev/shm` times them for a 5 GB dump of two slots
of 1.7 GB/s. **The data is on tmpfs, so these are CPU ceilings.** They come from 8 cores of a machine under other load, in one trial.

| Step | Rate | Roofline, and how it is counted | Gap |
|---|---|---|---|
| Repair of a wiped server's 2.4 GB | 1.7 GB/s | 2.5 GB/s: two target nodes, each at the 1.2 GB/s at which one core writes to tmpfs | 1.5 |
| Archiving, per busy archiver | 0.19 to 0.42 GB/s | 0.64 GB/s for a new file and 1.2 GB/s for a copy ([earlier](archive-throughput.md)) | 3 |
| `verify`, two slots | 0.8 GB/s | Not counted | |
| `export`, two slots, from storage or the archive | 0.28 and 0.31 GB/s | 1.2 GB/s: one process that copies into the page cache | 4 |
| `export`, one slot | 0.18 to 0.21 GB/s | The same | **6** |

The archivers were busy for only 19 s of the 49 s until the second copy. The trial pauses them while it times the repair, which may have caused that. It was not examined.

## The worst gap

One slot's export used 1.4 cores in all, so it waited. A page ends where it reaches 4 MiB, and the next request starts from there. So each page passed storage, the API server, TLS, a fetcher
and HDF5 before the next one was requested. That is the case of a first look at a supernova: `export --dump latest --first 8s --slots N`.

| Option | Verdict |
|---|---|
| Larger pages | They save only the round trips. The stages would still run in series, and a page occupies the API server's event loop for longer. |
| The API server reads the next page ahead | It overlaps only the first stage, and keeps state for each client. |
| **Read slices of the log concurrently** | Chosen. No fragment crosses a multiple of `grid_ticks`, so slices between those are independent. The read plan now has `grid_ticks`. |

The batches of a module share six slices, each of about 8 MiB and at least one grid interval. So an export of many large logs, whose four threads are busy anyway, reads page by page as before
and needs no more memory. One real slot holds up to 6 x 34 MB.

One slot of 2.5 GB, in three alternating pairs on one cluster. The new version also checks fragments with the faster CRC library, which did not lower the client's CPU time.

| | Before | After |
|---|---|---|
| Wall time | 12.0, 13.4, 14.1 s | 4.2, 4.3, 4.9 s |
| CPU time of the API servers | 5.5 to 6.4 s | 5.4 to 6.2 s |
| CPU time of the client | 6.9 to 7.7 s | 7.3 to 8.1 s |

That is 0.51 to 0.59 GB/s with the command's start-up, half of the roofline. What remains is CPU time for TLS and copies, 2.3 s per GB in the API servers and 3 s in the client.
