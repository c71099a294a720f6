# Separate machines

`docs/scale.md` has the hardware, the method and the current figures. This entry has the failures and the changes.
The sections before 'Standbys on 1,080 servers' concern the design of commit 53c6a88, whose `docs/scale.md` has their figures.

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

## Standbys on 1,080 servers

The first row loss (7f6a192) came before the run by mistake. The standbys saved everything, but the control plane never recovered.

**Election livelock.** There were 34 terms in six minutes, and no slot was promoted. In a profile, `reserve_standbys` took
2.4 s, against a failure timeout of 1.9 s. Without a row the cluster is 88% full, and each owner tried every candidate whose
only free slot was already reserved. Each successor repeated the pass. Terms lasted about 10 s, so the backoff for terms under
5 s never began. Reservations are now indexed by failure domain, and the backoff scales with the heartbeat interval. The two
changes were not measured separately. The next term lasted until the cluster was restarted, over five minutes later.

**Starved mirror.** After that fix and a restart of every process, the dump still did not settle in five minutes. Lease passes
took 47% of the samples, and health 17%. The sockets suggested that the mirror was listing its keys again, one page per several
iterations of a loop that took up to 1.8 s; the lease commits wait for that listing. A pass now waits four times as long as
the loop iteration that it ran in. After another restart, the dump settled within a minute, and its audit passed with no
loss. That build also had other commits, so the gain is not isolated, and no test reproduces the starvation.

**Still open.** Promotion takes 89 to 111 s, where the eviction timeout is 4.6 s. The active controller uses a whole core in a
dump; `ProgressTable.handle_report` is the largest part, at 23% of the samples, and each placement pass covers all 6,000 slots.
Until promotion, the affected slots have one writer. While the controller does not answer, `get dumps` shows 0% progress.
After a blackout, the `failover` event gave a ring headroom of -362 s although nothing was lost.

One of three trials missed 0.5 s. Its peak of 0.57 s came 9 s after the fault, on slots that had not lost their owner, and its
cause is unknown. Another trial had 0.56 s before its fault, and single machines showed up to 46% steal time.

One audit reported 1,970 `under_replicated` extents, because repair had run for four minutes between its digests and its merge. New
digests passed. Later trials paused the controllers before the digests.

## Rack loss under load

The target of no loss at 60% of plain TCP was missed, and 40% lost data too. There is no collapse: at 60% the cluster saved 1.0 to
1.3 GB/s of the 1.2 offered in every 5 s, with 2.6% duplicates. At 40% the median slot caught up within 25 s, while a few stayed
at the ring's end for the whole dump. Readout and storage processes used at most 0.54 cores each.

After the loss, 40% asks 53 MB/s of each server on average, and 60% asks 80. Two servers relayed only 39 to 56 MB/s of plain TCP, and
placement gives them an equal share. They were owner, standby or replica of several of the worst slots, but not of all: the
server that took over the four slots of one failed owner, a busy one among them, also overran. No link was profiled.
At 30% nothing was lost, but the slots of one of those two servers fell 8.4 s behind, while the median was 0.13 s.

Both trials with losses failed the audit with `hidden`: gaps of a fraction of a second, recorded as `ring_overrun`, that the ring
still held when the data after them was served. Whether the writers or the audit are wrong was not determined. At 60%, 8.5
slot-seconds had the reason `storage_full`, although no surviving server stored more than 14 of its roughly 24 GB free.
[Correctness and stability under load](overload.md) explains both.

## 1,080 servers after the controller's rework

Each row is one trial on 162 machines. None lost data, and all passed the audit.

| Commit | Peak unsaved age after the fault | Promotion after | Dump settled after its end | Healthy moves |
|---|---|---|---|---|
| Just before d004111 | 0.57 s | 111 s | 50 to 90 s in these three | 0 |
| ccc5c9a | 0.41 s | 102 s | | 0 |
| ccc5c9a | 0.28 s | 89 s | | 0 |
| 0ba9ad5 | 0.29 s | 10.8 s | 53 s | **63** |

The last promotion time is that of the `slots_moved` event. The script that polls the slots does so only once the dump has settled,
and gave 64 s, so the earlier times may be upper bounds too. One term lasted the whole trial, and the controller used 0.94 cores in the dump.

**Still open.**

- The 63 slots, of 10 live servers, moved 26 s after the fault, when nothing was requested any more. The event said that their standbys
  were saving. Two of those owners' logs show a new lease 2 s before the move, and the move itself 9 s after it. The guess is that the
  controller took its own delay in sending the lease for the owner's failure to hold it; the eviction timeout is 4.6 s.
  Commit 1ae0408 [times a lease from its sending](cpu-overload.md); the trial was not repeated with it.
- `slots_unfenced` listed the same few hundred slots, beside changing ones, from 12 s after the fault until the end at 63 s. It said that
  19 storage servers did not answer, although only 16 had failed. Neither cause was determined.

A preliminary trial with eight servers on each machine of 2 cores saturated them, and peaked at 1.4 s. With 4 cores, the busiest was 60% busy.

## The upgrade, and power loss without a control plane

The guide needed no correction. Each of 25 servers got a user, virtual environments from wheels and its bundle in the guide's paths,
and the agents ran as that user. SIGTERM replaced `systemctl stop`. etcd stayed at 3.4.16, for which `doctor` failed its three servers,
as documented. The front-ends ran the new code throughout.

At the stop, one run of 53c6a88 was archived, and a second run and a dump of 3 s were not. All 216 exported logs had the same payloads,
fragment tables, epochs and gaps afterwards. `audit-digest` fails with a `KeyError` on the save traces of 53c6a88, which have the
`backfill` stream, so they were deleted at the upgrade.

Plain TCP carried 2.2 GB/s, with 85 to 159 MB/s on 17 servers and 27 MB/s on one. That one owned the worst slot of both dumps, whose
unsaved ages peaked at 5.5 and 6.6 s. With a control plane, the standbys were promoted 3.0 to 3.2 s after the fault.

**The second trial lost 160 slot-seconds of its run**, on 19 slots, in the last 10 s of the dump. The disks had 8.4 GB each, with a
reserve of 3.4 GB, and the first dump was still being archived. It had left 2.7 to 3.6 GB on three disks, against a median of 1.8, and those
three reached their reserve. Twelve others had room. The inference is that those writers' nodesets had a failed node and a full one, or two
full ones, and only a controller changes a nodeset. The trial was not repeated with emptier disks.

Health was `healthy`, with no condition, 8 s before that alert. `dump_capacity` had been raised for the slow network, and had just
cleared. No alarm concerned space: a disk's time to full follows its present rate, and was at least 16 h. `storage_filling` and `storage_reserve`
came only when the control plane returned. The loss was recorded, and `run_stopped` and a `data_lost` alarm reported it.

Three statements after such an outage were misleading:

- `slots_moved` said that the standby had not been saving, in a preliminary trial. It now says that the standby was not known to work.
- `failover` gave a lowest headroom of 9.86 s for slots whose unsaved age had reached 5.7 s. It now says that this is the reported headroom.
- The isolated controllers kept their quorum, and recorded `rack_down` for every rack. That is unchanged.

## Not measured

The rate of a single slot, which this network cannot carry. Commit 53c6a88 at 30% and 60% of plain TCP. The systemd units, and an
upgrade of etcd.
