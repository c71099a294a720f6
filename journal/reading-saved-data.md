# Reading saved data through the API

## Problem

`export` writes on the client's machine, which reaches only the API. `verify`, `export` and followers must work while
data moves from the storage nodes to the archive, and must not delay `status` or alerts.

## Decision

One stateless endpoint returns the next 4 MiB of a log from a tick. A streaming response was considered and not built: it
needs a queue limit, a policy for slow readers and a resume protocol, and with pages all three disappear, because the
tick is the cursor. Followers share one query to the controller every 0.2 s. A read that loses the race with a trim asks
for the layout again, and finds the range in the archive.

The work stays on the API's event loop in 1 MiB steps. On 24 slots and 2.5 GB, `status` took 7 to 12 ms at the median and
at most 85 ms during `verify` and `export`, against 21 ms and 82 ms just before, at a higher machine load. So no worker
process was added.

## Measurements

A dump of 0.87 to 1.0 GB on 24 slots, two runs each, on a shared 32-core machine at load averages of 45 to 60.

| Case | Wall time | CPU time |
|---|---|---|
| `verify` from the storage nodes, 0.87 GB | 1.5, 1.8 s | API 0.7, 0.8 s |
| `verify` from the archive, 1.0 GB, opening the file for each block | 8.7, 9.3 s | archiver 5.3, 5.8 s; API 2.3, 2.4 s |
| The same for 0.87 GB, after the three changes below | 4.4, 4.8 s | archiver 1.5, 1.6 s; API 1.0, 1.1 s |
| `export` from the storage nodes, 0.87 GB | 7.3, 7.3 s | client 7.5, 8.4 s; API 2.5, 2.6 s |

The archiver now keeps a log open between blocks (alone: 2.06 to 0.26 CPU-s per GB for the read), the API remembers the
file's location, and both reuse freed buffers. The last two were not measured separately.

`export` is limited by one core of the client. Per GB, receiving through httpx takes 4.8 CPU-s and writing HDF5 takes 1.3.
`http.client` took 2.8, but would need a second copy of the client's failover, so it is not used. Reusing freed buffers
gained nothing in the client, and was removed there. The next step would be one process per module; running several
`export --module` commands at once does that by hand.
