# Frequent short gaps: stored with the data, and totalled in etcd

## The problem

A link that drops 1% of a slot's frames has 300 gaps a second. Each gap ended a batch and an extent, and needed a fence and an etcd key, which [overloaded the cell](udp-gateway.md#sustained-packet-loss).
The first remedy was a budget in `runctl.ring`, beyond which gaps became empty fragments. That kept the frames, but listed 30 of about 9,000 gaps, broke P1 and P4, and protected no cell from another front-end.

## Where the gaps go

The writer, and not the front-end, now has the budget, so the protocol is unchanged and every front-end is covered. Beyond it, a gap becomes a **stored gap**: a data chunk of one index entry with a reserved checksum.
It is batched, replicated, fenced and repaired like a fragment. Readers turn it into a gap row, so exports, archive files and followers are exact without the control plane.

I first meant to put the marks into the neighbouring chunk's index. That copies the payload and recomputes its checksum. A chunk of its own costs 16 bytes and a row, and has a property that decided the rest: its size and
checksum in a storage node's index identify it, so a node can sum gaps without reading data, and the log format needs no new version.

The budget is a burst of 20 and then one a second, and stored gaps use it up too. With the library's rule, a lossy slot would have added a key every second for ever. Gaps of 0.1 s or more always get a record, because
live time uses them. So does a read without any data. Summing consecutive pieces is not enough, because two writers read a dead link in turns, and each sees only short ones.

## Where the totals come from

| Option | Verdict |
|---|---|
| Every gap in etcd, in compressed pages | About 130 MB a day for one slot, by calculation, all of which each API server decodes. |
| A count in each extent | Extents are clipped wherever two writers overlap and runs end within them, and a count cannot be clipped. |
| Writers report a count per grid interval | Exact only while some writer remembers it. A fence finds data without counts, and the reports grow during an outage. |
| The archiver counts | Exact, but a dump would be `complete` until it is archived. |
| Read the data for each query | `get runs` would read every run, and fail after a release. |
| **The controller asks a storage node, for committed extents** | Built. Committed extents are disjoint and have known replicas, the answer has a fixed size, and asking twice is harmless. |

Writers' reports and fences' answers only say which ranges may have stored gaps. The commit of such an extent marks it as uncounted in the same transaction, so the work survives any failure. An uncounted range is `pending`,
and holds back the final tick, so it is not trimmed before it is counted. A log without stored gaps does none of this.

A total is an entry of the loss index with a fourth element. A table of its own would have kept it away from code that takes entries for holes. But it would also have needed its own cache, backup, restore and copies on the agents. So the cell's
`LossIndex` keeps totals apart, and the few other readers of the table filter them.

Totals end at the boundaries of windows and exclusions, so each run and dump has an exact sum. A look-back can start inside ticks that are counted already. The total is then split: the later part is counted again, and the earlier one, which may be
trimmed, is the difference. Otherwise a total is extended, so a run adds one key per log, however long it is.

## Results

In the simulation, two slots drop a quarter of their 200 frames a second for 42 s. The index then has at most 22 keys per log. The sums and the read gaps equal the dropped frames for consecutive runs, look-backs and eight faults,
among them a restart of all writers without a control plane, and a wiped etcd. On a real cluster, a UDP sender drops 30% of 1,000 frames a second, and the export, `get gaps`, `lost_ticks` and `verify` agree with the frames.
The cost at a real slot's rate, and with hundreds of lossy slots, was not measured. By design each lossy slot costs two commits per half ring depth, after its first 20 records.

I had left totals out of health. The simulation then showed `healthy` from 13 s on, while a quarter of two slots was being lost. Health now counts what a total gains. Totals arrive up to half a ring late, so it sees
between half and all of the last 10 s, and a loss of 1 to 2% can alternate between `degraded` and a small loss.

## Limits

- A total that a query's bounds, a `storage_lost` range or the runs of one recovered file cut is divided in proportion to time, and its row [says so](bugs/cut-total-looks-exact.md). The data has the exact gaps.
- Live time ignores totals. In uptime, they count with their sum, and their whole range counts as not all slots live.
- A proxy's transfer, and the streams of triggered readout, give every gap a record.
