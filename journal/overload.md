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

