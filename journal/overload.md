# Correctness and stability under load

## Problem

On 18 separate machines, a rack loss at 40% and 60% of plain TCP lost data, the audit found `hidden` gaps, and some losses were
`storage_full` on disks with free space. `bench overload` never finished.

## Method

`tests/simulation/loaded_dump.py` runs the real daemons, the synthetic front-end and the audit's loss check on virtual time, with
links and disks of limited rate. It reproduced the loss at 60%, the `hidden` gaps and the collapse, in under a minute and a half each.
It has no CPU limit and no packet loss. **Figures are from that simulation unless marked real, and each is one seed or one trial.**
Commit 53c6a88 has neither benchmark, and cannot run in this simulation.

## Wrong answers

| Symptom | Cause | Fix |
|---|---|---|
| `storage_full` with free space | Disks had reached their dump reserve, half of an undersized disk. In that state every overrun got this reason, although the dump was admitted. | Only ticks that storage refuses get it. |
| `hidden`, most cases: 160 in one dump | The audit assumed one sequential reader. Striped reads and a standby's reads are served in any order, and the rest of a truncated one can expire behind later data. The loss records were right. | The ledger lists the ranges asked for at each change of connection. Those ticks are checked against the ring at the audit's time. Ticks that nobody asked for are checked as before. |
| `hidden`, the others | A real, avoidable loss. The controller fenced ticks that had left the ring while a slow reply was bringing them, so the writer discarded them. | Reads in flight hold back the fence, and a standby reports its first read. |
| `frontend_down` on a saturated link (new) | A read of over 1 s counted as an outage, and one of over 0.6 s was repeated. | Both timers count silence, and reads shrink on a slow link. |

The first guess was that the audit alone was wrong. The third row showed only because the new rule was kept narrow.

## The collapse

A saturated disk took over 0.5 s for a commit of 32 MiB, and so counted as stalled instead of busy. Writers then sent to the spare
node, standbys repeated their owners' queues, and each log buffered 64 MiB. At 150%, the cluster sent 2.8 times the necessary bytes, and
the dump ended 51 s late. With smaller commits a second loop remained: a saturated node looked slow or late beside an idle one,
its nodesets were replaced, and each new epoch sent every queue again, to fewer nodes.

## Changes

| Change | Case | Without | With |
|---|---|---|---|
| Commits of about 50 ms, so that urgent appends overtake | Rack loss at 70% of a shared disk | 2.7 s of headroom | 4.1 s |
| Later ticks in flight do not block earlier ones | The same | 4.11 s | 4.18 s |
| The window follows headroom | The same | 4.11 s | 4.22 s |
| Nodesets are balanced by rate | The same | 4.11 s | 4.04 s alone; 4.35 s with the previous two, against 4.22 s |
| A throttled standby still shares an older backlog | Rack loss at 60% of uneven links | 6.5 slot-seconds lost | None, 0.4 s of headroom |
| It shares below 45% of the ring, not 30% | The same | 0.4 s | 1.4 s. 40% was chosen, which a normal look-back does not reach. |
| A shared read is announced at its start | The same, two seeds | -1.1 and 0.4 s | 0.5 and 1.1 s |
| A node that keeps answering is avoided, not hedged | 150% of the links | 83% saved | 88% |
| A fence does not copy appends in flight | The same, two seeds | 85 and 87% | 89 and 88% |
| Reads shrink on a slow link | 400% of the links | 62% | 68% |
| A commit's transfer time is not latency | 150% of disks of 10 MB/s; of 15 MB/s | 48%; 92% | 75%; 95% |
| A new epoch waits for the old one's appends | 150% of disks of 20 MB/s | 82% | 93% |
| A busy node stops being late | The same | 138 new epochs | None |
| The last two together | Real, `peer` profile, the same disks | 40%, with 79% duplicates | 81%, with 0.3% |

What gained nothing:

- Pausing a log for 2 s after an overrun, to lose data in fewer pieces. Its standby filled the pause, and extents rose from about 900 to 1,270.
- Holding at most 0.5 s per throttled log. The dump ended 1 s sooner, but lost 199 slot-seconds instead of 80.

## `lab`, real

One otherwise idle machine with 32 cores. The first four trials alternated. Every audit passed, and no healthy slot moved.

| Benchmark | Commit | Roofline, GB/s | Result |
|---|---|---|---|
| `loaded-rack-loss` | dc6f642 | 0.83 | 3.7 s of headroom |
| | 0846925 | 0.65 | 4.4 s |
| | dc6f642 | 1.10 | 3.3 s in the look-back, then -2.1 s; no loss; 15% duplicates |
| | 0846925 | 1.05 | 4.1 s in the look-back, then -3.8 s; **0.4 slot-seconds lost**; 4% duplicates |
| | 0846925 | 0.4, imposed | 3.3 s |
| `overload` | 0846925 | 0.96 | 37% saved; `degraded` 3.4 s before the first loss; largest process 364 MB |
| `overload`, dump of 10 s | 0846925 | 0.2, imposed | 80% saved; `degraded` 4.3 s before; largest process 238 MB |

Both targets are **missed**.

- **Measured roofline.** In the third, fourth and sixth trials, the disk took 1.0 to 1.5 GB/s of payload for about 4 s and then 0.14 to
  0.27, with the CPUs mostly under 70% busy. The load was then three to six times what it could take.
- **Imposed roofline.** It is the sum of 20 separate disks, so it needs a perfect balance, and a rack loss removes a tenth of it. In
  `overload` the disks wrote 89 to 99% of it for 24 s. The mean is lower because of 2.7% duplicates, the run's data, and the last
  seconds, in which only some disks have a queue. Writers had buffered up to 18 s beyond the ring.

`chaos --load 0.3 --faults 40` on `small` offered 0.31 GB/s. It lost nothing, moved no healthy slot, kept 2.9 s of headroom and passed
its audit, but **failed the memory check**: one storage node grew from 52 to 138 MB. Whether a dump was in progress then was not examined.

## Separate machines, real

`docs/scale.md` has the trials. **The target of no loss at 60% is missed**, by 0.4 to 0.6% of the dump, but all three audits passed and
every loss is a `ring_overrun`. After the rack loss, 60% is 73% of what plain TCP carried through the surviving servers. The cluster saved
1.33 to 1.56 GB/s of the 1.48 offered, so it never recovered the 1.6 s that it fell behind in the first 5 s. Readout and storage processes
used at most 0.39 cores each, and machines were at most 58% busy, mostly in their network tunnels. Duplicates were 4%. The worst slot
had the two slowest servers as its owner and its standby.

The trial at 50% saved only 0.7 to 1.0 GB/s for 15 s, with idler CPUs, and then caught up at 1.5 GB/s. It began 20 s after the previous
trial's 13 GB per disk had been deleted, and the one other run in that position was as slow. So the disks' burst limit is the likely cause,
but it was not measured.

Saturated rates of 18 servers without a fault, where plain TCP carried 2.28 GB/s:

| Variant | GB/s |
|---|---|
| A window of 8 MiB plus 0.1 s of saves | 1.53 |
| Up to 32 MiB plus 0.1 s | 1.67 |
| The same, with BBR kept | 1.78 |
| The same, and throttled logs read ahead | 1.69 |

The window is now 8 MiB plus 0.25 s, which is about as large on these links and stays small on a slow one. It was not measured alone.

Not tried: replacing a standby that is as far behind as its owner, and choosing the copyset for each append, which would balance
the nodes but make an extent of every append.
