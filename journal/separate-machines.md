# Separate machines

`docs/scale.md` has the hardware, the method and the current figures. This entry has the failures and the changes.

## What worked at once

The offline installation, and all five faults on 27 servers, passed at the first attempt. The guide did not say how the
installer's own machine gets `runctl`; it does now. The systemd unit remains untested on these machines.

Their peak ages were 0.58, 0.71, 0.60, 0.74 and 0.71 s. An installer who had not written the code repeated the guide and the
faults on 24 servers at e3a0108, also at the first attempt. `doctor` failed until the front-ends had started, and the guide now
says to start them first. The machines' hard limit of 20,000 open files was below the unit's. `storage_slow` cleared 4 s into
the 20 s disk limit and recurred for 3 s afterwards; that was not investigated.

## Congestion collapse

The first throughput trial offered 200 MB/s to each of 128 servers. That was a wrong guess about the network: a later test
with plain TCP gave 203 MB/s per machine, or 68 MB/s of payload. With a ring of 120 s, a dump of 5 s should merely have
finished late. The first did, after 49 s. **The second lost data**: 213 slot-seconds were recorded as lost, and 353 more
were pending, when the trial was stopped. It was not audited. There had been at least 374 moves, and the disks held 888 GB
for at most 514 GB of copies; 37 were full.

A writer sent everything that it had read, up to 64 MiB per stream and replica. That is seconds of queue on such a link, so
the append timeout of 0.37 s expired on healthy nodes. The segment change sent the whole queue again, while the old messages
were still on their way to the old replicas, which stored them. Loopback had been too fast to show this.

| Version | Servers | Result of consecutive dumps |
|---|---|---|
| No flow control | 128 | 49 s, then loss; 374 moves |
| No flow control | 32 | 52 s, then 89% saved after about 100 s, when it was stopped; 34 eviction events |
| Window | 32 | Three complete dumps of about 43 s each; 8 eviction events; not audited |
| Window | 8 | 20, 21 and 28 s; no move; 10% excess bytes |
| Window and transfer time | 8 | 32 and 31 s; no move; 1% excess bytes |
| Window and transfer time | 32 | 33 and 34 s; no move; 1% excess bytes |
| Window and transfer time | 128 | 46 and 45 s; 31 moves; 3% excess bytes |

- **Window.** A segment has at most 4 MiB sent but not replicated. The window grows while the slowest replica answers within
  a flush interval, so that a fast link is not limited. A window per storage node was considered, but it lets the faster
  replica run ahead, and a segment change then discards that lead.
- **Transfer time.** The append timeout grows by the node's unacknowledged bytes at 10 MB/s, by at most 1 s.

The second change was slower on 8 servers and faster on 32. A writer now stays longer with a replica whose link is slow,
which may explain the former; each row is one cluster on a noisy network, so this is not established.

## Writers converged on two nodes

After the last overload trials, all 128 slots of the 32-server cluster wrote to 2 storage nodes, and the 512 slots of the
128-server cluster to 3. As disks reached their dump reserve, writers followed the remaining space for runs, and stayed on
the last nodes because no others were cheaper. The next dump would have had the bandwidth of two nodes. Writers on reserve
nodes now return to their preferred replicas at equal cost. That is shown by a unit test only, not on separate machines.

That left the convergence itself, while a few nodes have space for runs. Run data has nowhere else to go, but a dump has,
so replicas are now selected for the priority of a stream's next data. An idle raw stream stays on its preferred nodes, and
one that a run uses returns to them for the length of a dump, at the cost of two segment changes. Writers also return when
space is freed, which the first fix had missed. `test_dump_balance.py` shows the distribution; bandwidth was not measured.

Still open: lag evictions on a saturated network, which probably gain nothing.

## Rack loss: the injection was part of the figure

The first trials gave 1.01, 0.72 and 0.93 s. The partition reached the 153 machines over about 1 s, and in the worst trial
the grants came in two groups 0.16 s apart. The guess was that this explained all the excess over 0.75 s. Freezing the rack
first, with a later commit, gave 0.81, 0.89 and 0.67 s, so it does not. Grants came 0.43 to 0.55 s after the freeze began,
and the slowest slot caught up 0.2 to 0.3 s after them. That interval was not profiled.

## A false audit failure

One audit reported 138 violations, `missing` among them. Its digests had been made during the last dump, by mistake, and
merged after it. New digests of the same cluster passed. `audit-merge` now refuses a digest that is older than the end of
the latest run or dump. It does not detect one made after that end while ticks were still pending, as these probably were.

## Not measured

The rate of a single slot: this network carries less than one process can.
