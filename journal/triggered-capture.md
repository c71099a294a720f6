# Triggered data, from the front-end to the archive

## The problem

A detector's everyday data is windows of a few milliseconds from chosen slots, many times a second. As short dumps they stored 20 times what was asked,
added 1.2 million etcd keys a day at 3 Hz, and lost data at 5 Hz. Each accepted trigger must give exactly one record, also through a failover.

The front-end therefore cuts each window out of its raw ring and appends it, at the present tick, to a dense stream that a run requests with one
window. Leases, fences, repair and the archive then apply unchanged: the seeded simulation passed 184 of 184 seeds with the new streams, with no change to any of them.
Figures are from a busy, shared machine unless they say otherwise. Options without figures were rejected on paper.

## Where the decisions are kept

| Option | Verdict |
|---|---|
| Only in the cuts' headers | A trigger on one front-end has one holder, and an index must read every payload. |
| A `decisions` log on every slot | It triples the logs. Their empty fragments alone are 600 × 50 a second on `lab`. |
| Every front-end that cuts also records | Simplest, but about 7 copies for ten random slots add 0.17 to the stored ratio (computed). |
| **Two or three recorder slots per module** | Chosen. Per module, so that a change of partitions moves none. Two even with one front-end, so that excluding one slot does not stop all triggers. |

Each cut still has the whole decision, so a `triggered` file explains itself. That is about 130 bytes beside a window of 345 on `lab`, which is why the header is MessagePack
and slots are range notation: fixed 64-bit fields would have put the ratio over 2.

A slot keeps these streams when `trigger_types` is removed, because a log that leaves the spec of a live slot has no precedent in fencing or archiving.
The first types are refused during a run, like any change of streams.

## The front-end's store

The earlier plan was one more ring file per slot. It lost on three counts: a ring is allocated in full, so every front-end would pay for triggers that it never gets;
its size needs a triggered rate that the front-end does not know; and held decisions and progress would need further files that agree with it after a kill.
**Append-only segment files** hold submissions and entries in one order, and all state is derived from them. Empty fragments are computed when read.
The simulator runs the same code, over its generators.

An entry is appended at or after the present, and only the past is read. So the time in which the process was down is truthfully empty, and needs no gap.
Every entry is before its decision's deadline. That one bound makes a record's number final, turns `pending` into `incomplete`, and is the length of the run's tail.

| Wrong guess | What showed it | Now |
|---|---|---|
| Cutting before the reply costs little. | 100 decisions on ten slots took 98 ms, of which 10 were in the API server. A step of 16 MB was 10,000 small cuts, or 0.7 s. | Reply first. A step has at most 50 cuts or 4 MiB. |
| The fragments that overlap the window hold all its data. | Review. A frame that crosses the grid is in the earlier fragment, so a `complete` record could lack up to 32 µs of WIBEth samples. | The ring's header has `frame_ticks`, and a cut starts that much earlier. |
| A front-end of version 1 answers an unknown stream with nil. | Review. That of 0.3.1 decodes the name as an enum, so the whole request would fail, reduced reads included. | `can_cut` in each reply. Without it, readers derive empty streams. Checked against the 0.3.1 front-end: no loss, and `cannot_cut`. |

## Fragment length

One WIBEth stream of 220 MB/s, 200 windows of 3 ms, three runs each:

| Fragments | Stored over requested | Time per cut | Writing, CPU-s per GB |
|---|---|---|---|
| 1 MiB, or 4.7 ms | 2.52 to 2.61 | 1.3 to 1.5 ms | 0.087 to 0.102 |
| **1 ms** | 1.35 | 0.53 to 0.72 ms | 0.085 to 0.116 |

The limit is a constant and not a third of the shortest window, because each change restarts a supervised front-end, and adding a type during a run would cost a gap.
It applies only with `trigger_types`, because each fragment of this size is a chunk of its own on every later hop. Splitting fragments at frames would reach a ratio of 1,
but the server does not know the frames, and the fragments' checksums would no longer be the producer's.

## Ranking after a dump

A run's priority keeps triggered data out of the dump reserve. I assumed that sorting it last among a writer's grants would also protect the dump's rate. It did almost nothing:
ticks with low headroom are read regardless of the window, and storage nodes, helpers and proxies all take the oldest ticks first.

On virtual time (`tests/simulation/triggered_dump.py`), a dump of 30 s on 16 slots offers 68 MB/s. It is limited by a shared disk of 80 MB/s, or by links of 40 MB/s.
Each cell is disk / links, from one seed. Losses are slot-seconds.

| Triggered rate, of raw | Rule | Dump lost | Dump's least headroom | Triggered lost |
|---|---|---|---|---|
| 0 | | 0 / 0 | 3.9 / 3.2 s | |
| 50% | Oldest first | 10.4 / 31.2 | −2.1 / −3.8 s | 125 / 42 |
| 50% | Granted last | 9.5 / 25.6 | −2.4 / −2.8 s | 115 / 31 |
| 50% | Also unread below 33% of the ring as the dump's headroom | 0 / 0 | −1.0 / −1.1 s | 248 / 208 |
| 50% | Below 40% | 0 / 0 | 0.9 / −0.6 s | 228 / 300 |
| 50% | **Below 50%** | 0 / 0 | 1.6 / 3.0 s | 253 / 236 |
| 50% | Below 70% | 0 / 0 | 3.1 / 3.8 s | 292 / 360 |
| 10% | Granted last | 0 / 0 | 3.2 / 0.5 s | 0 / 0 |
| 10% | Below 40% | 0 / 0 | 1.9 / 3.3 s | 0 / 0 |
| 10% | **Below 50%** | 0 / 0 | 3.0 / 3.6 s | 4.7 / 0 |
| 10% | Below 70% | 0 / 0 | 4.2 / 4.1 s | 137 / 201 |

Half is the lowest value with which the dump keeps headroom in every case. Its price is 4.7 slot-seconds of triggered data at a load of 93%, which fitted without the rule.
Storage nodes still order by tick alone. Ranking triggered appends last there would age their claims, and a slot with an old claim counts as stalled and goes last, with its dump.

## The run's tail

The trigger streams are requested for a ring's depth after a stop or pause. `is_saved`, and with it `run stop`, ignores the tail: a stop took 0.15 s, and the run settled 10.6 s later.
A loss in the tail counts as the run's, but its pending ticks do not, or every stopped run would look unsaved for 10 s. An exclusion ends a slot's trigger streams at once,
because it usually means that the slot is broken. A record whose cut was due just after it names `excluded`.

## What it costs

Without triggers arriving, the streams added no measurable CPU time on `small`: 0.36 to 0.38 cores in the readout processes without `trigger_types`, and 0.37 to 0.38 with.
They do add 16 bytes of index per slot and grid interval, which is 0.48 MB/s on `lab` beside 10 MB/s of reduced data (computed). Fragments may not cross the grid, so this stays.

## The benchmark's sender

The first sender gave each trigger a thread of a shared client. At 100 requests a second beside 50 status pollers it collapsed, to a median of 6 s: a request costs
3.3 ms under the interpreter's lock, and each late one is also sent to the other servers. One request in flight, with all triggers that became due meanwhile, had a median of 21 ms in a whole trial.
Latency still counts from each trigger's planned time.

## On `lab`

The first three trials of `bench triggers` (commit 43272c62, an otherwise idle virtual machine whose CPUs waited for 5 to 8 cores of the host) gave no result. One was not healthy
107 s after the first rack had returned, because copies were still missing. In one the dump had not ended after 90 s, and one ran out of time.

A script then took the phases apart, once with the live record counts that status asks for and once without. Steal time was 0 to 8 cores, so single figures are rough.
A third run, without `trigger_types`, had 10 to 40 cores of steal time and broke down too, so there is no baseline beyond an idle run: 8.9 cores, against 9.8 and 10.5.

| Phase | Reply p50 / p99, with counts | Without | Cores, with / without | Cell controller |
|---|---|---|---|---|
| 25 Hz | 0.02 / 0.05 s | 0.02 / 0.05 s | 11.0 / 10.5 | Under 0.4 |
| 100 Hz | 0.04 / 0.17 s | 0.03 / 0.06 s | 13.7 / 11.2 | Under 0.6 |
| A dump | 4.3 / 6.7 s | 0.57 / 1.1 s | 27 / 26 | Up to 0.7 |
| A rack with the controller fails | 0.08 / 0.37 s | 0.05 / 0.58 s | 17.6 / 17.9 | 0.8 to 0.9 |
| 10 to 22 s after its return | 0.05 / 0.16 s | 0.04 / 0.60 s | 18.7 / 17.4 | 0.9 |

A look-back saturates the machine, and a front-end answers a submission only between reads. The synthetic ones spent 2.2 µs on each of its three million fragments.
Without the cipher for short payloads that is 1.1 µs. After the rack's loss the cell controller stayed saturated for 35 s and more, and repair has almost its lowest priority.
With the counts, 301 slots still lacked a copy at the end. Without them, none did. The benchmark now waits up to 300 s for the repair.

Two more trials ran at commit c2059ede, with seeds 811 and 812. In the first, the CPUs waited for 7 cores of the host on average. After the first rack's return, no cell controller
answered at the end of those 300 s, so it gave no result, and whether it lost data is unknown. The second had a quiet host (0.8 cores), so its misses are not the host's:

| Figure | `lab`, seed 812 | `small`, on 4 busy cores, two trials |
|---|---|---|
| Accepted triggers, and complete records | 7,778 and 7,778 | 4,519 and 4,679, all complete |
| Lost ticks, audit | 0, passed | 0, passed |
| Stored ratio | 1.64 | 1.57 |
| Reply p50 | 0.09 s | 0.02, 0.03 s |
| Reply p99; outside dumps | **3.9 s; 1.2 s** | **0.45, 1.6 s; 0.51 s** in the second |
| A dump's peak unsaved age, without and with the flood | 3.3 and **4.4 s** | 0.82 and 0.69 s; 0.59 and 0.65 s |
| Unexpected refusals | **9 `rate_limited`, 15,160 `expired`** | None |

The trial therefore fails. No other trigger's reply took over 4.3 s, so the expired ones were the flood's, whose sender fell more than a ring's depth behind.
The nine were probably in batches that had built up behind a late reply. The flood cost the dump no tick, but 1.1 s of age in this one pair.

## Open

`bench triggers` has not passed on `lab`. Four of five trials ended without a result, all on a busy host, and the cause of the silent cell controller is not established.
The cell controller's work after a failure grows with the number of logs, which triggers double in a run. Later trials found that [repair starved](bugs/repair-starves-behind-backlog.md), which is fixed,
and that [an overload can persist](bugs/overload-persists-near-saturation.md), which is open.

If etcd is lost and rebuilt from the file alone, the recorder slots are derived anew. After slots were added below a module's recorders, those differ from the earlier ones.
Not tested. The records themselves are also in their cuts.
