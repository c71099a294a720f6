# What kept an overloaded cluster overloaded

## Problem

`two-cells`, held to half of the cores that it needs for a minute of a dump, stayed `degraded` and went on losing data long after the cores had
returned. Chaos on that profile had done the same on 6 cores ([overloaded-chaos.md](overloaded-chaos.md)). `runctl bench cpu-shortage` now repeats the
trial. At first it failed every time, on 7.3 of 8 cores for a load that needs 3.7.

**The guess was wrong.** It was that a late controller takes late writers for dead, and that their new leases make it later. But no owner moved in the
first trials, and the writers used 4.5 to 5 of those cores. A sampled profile was nearly flat, so it settled little. What did was a temporary count, every 3 s
in each writer and controller, of extents, losses, leases by role, window sizes, messages, and the CPU time of each handler.

## The four loops

These are means per writer, from single trials on 8 cores of a busy machine. Each row includes the changes above it. The shortage lasted 60 s, or 40 s where marked.

| Loop | Evidence | Change | Afterwards |
|---|---|---|---|
| A late writer changes copysets, is helped and loses ticks. Each adds an entry to its logs, and every report repeated all entries since the final tick. | 112 entries before, and 3,350 after 40 s. After the return a writer received 9,100 a second and used 243 ms of CPU time a second, against 63. | A report omits what its recipient has. | 480 entries a second, and 133 ms |
| Without a controller that answers, late writers ask proxies, which are late too and refuse. Each refusal searched all late slots again. | 21 of a writer's 68 ms a second, for 0.1 transfers | A refusal looks only at its own slot. | 3 to 4 ms |
| A standby saves a few ticks of an owner whose report is late. The owner then counts as helped, and shrinks its window to one flush, so that a faster writer can take the rest. But its cost is per log, so it saves less and needs more help. | The mean window fell from 1,050 to 250 kB, and the backlog passed the ring's depth within 20 s. | The window is at least 10 KiB per log. | The backlog took 40 s to reach 8 s. |
| A silent standby's rack counts as having no capacity, and so as having far more than its share. Each return of another process spread the standbys anew, and moved those before any eviction. | About 430 new standby leases in the shortage, and 180 just after it, with no eviction. In the simulation, six writers that pause for 2 s in turn caused 134 new leases for 120 slots. | A silent standby is not reviewed. | 6 in the shortage. 112 followed it, in a trial with 35 evictions. |

The second and third changes were not tried apart. Their first columns are measured separately, and the trial with only the first change still lost
most of the shortage's data. An assignment also no longer scans the extents of a slot whose nodes are all available, which was 5% of a controller's samples.

## Options

| Loop | Option | Why not |
|---|---|---|
| Reports | A lower limit than 500 extents | The logs had only 14 each, and a forgotten extent is `pending` until a fence finds it. |
| | Commit fragmented logs sooner | It needs the controller that is starved. |
| | Always send differences | An idle standby would have to merge every report, and now needs only the last. So a slot with up to four entries is still sent whole, and a quiet cluster's reports are unchanged. |
| | A complete report every few seconds, in place of a request for one | A starved writer reports about once a second, so little would be saved. |
| Window | Never shrink it | One trial of 40 s did as well as the floor. But a writer behind a slow link must leave its backlog in the ring. |
| | Shrink it only if the helper keeps up with its own slots | Not built. It needs a new field, and in an overload some writers always keep up for a moment. It is the option to try if a profile with few slots per process shows this loop: the floor changes nothing on `lab`, which was not tried under this shortage. |
| Standbys | A controller that is behind reviews no standby | Built first, as the guess proposed. It cut the new standbys in the shortage to 0, but 80 followed the return, and the simulation showed the same moves under a controller that keeps up. So it only hid the cause. |
| Auxiliary writers | A controller that is behind grants none to a slot that is merely late | Not built. Up to 230 are granted in a shortage, and 70 to 150 after it, which costs the controllers about 3 s of CPU time once. Only a process that keeps up gets one, and [two lossy racks](endangered-slots.md) need them. |

The old objection to differences was that they need acknowledgements. Between peers the connection's order suffices, and a receiver that lacks the beginning asks for it.
A report to a controller names the last one that was answered, and a term that lacks that one asks for a complete report.

## Result

`runctl bench cpu-shortage`, alternated three times on a 32-core AMD EPYC virtual machine that ran nothing else, with four trials at a time on 8 cores each.
The servers needed 3.5 to 4.7 cores. The figures are ranges.

| | e8545e9a | 447565bd |
|---|---|---|
| Trials that passed | 0 of 12. One never settled, and has no figures. | 12 of 12 |
| Lost after the return, although the rings held it with 2 s to spare, in seconds over all logs | 13 to 192 | 0 |
| `degraded` after the return | 11 to 38 s | 2.7 to 9.3 s |
| Least headroom of those ticks | -3.3 to -0.9 s | 0.7 to 4.3 s |
| Least headroom after a stall of all servers for 4.9 s | -3.0 to 3.6 s | 3.5 to 4.3 s |
| Lost in all, the shortage included, in seconds over all logs | 4,200 to 19,400 | 0 in seven trials, and at most 107 |

From 15 to 25 s after the return, the servers still used 5.2 to 5.9 cores. Commits and repair of the fragmented logs fall into that time; the rest was not traced.

**Not removed.** In the shortage, a writer whose event loop is over 1 s late takes its own delay for a fault of its front-end, and standbys lead in a quarter of the slots.
That wastes CPU time while it is short, but ended within seconds of the return in every counted trial.

## Chaos on two cells

`runctl bench chaos --profile two-cells --faults 100`, with all four changes. On 6 cores the cluster uses 5.3 to 5.7, so they are saturated. The old version was not run beside it.

| Cores | Trials | Result |
|---|---|---|
| 8, on a busy machine | Seed 1 | No loss, no healthy move, and 3.9 s of headroom |
| 6, on a busy machine | Seeds 1 and 2 | The same, with 3.1 and 2.6 s |
| 6, four clusters at a time | Seeds 5, 6 and 7 | The same, with 2.4, 2.1 and 1.3 s. Seed 5 failed the limit on a controller's memory. |
| The same | Seeds 1 to 4, and 8 | **No verdict:** they were interrupted after 265 s, three among their faults and two in the final checks. |

That time limit was too short, since the finished trials of that size took 200 s or more. Seeds 1 to 4 also waited for the host's CPUs, for 3 cores in all. But seed 4 had begun no fault for
about 80 s, so it may have been overloaded, and no logs were kept. So the overload on 6 cores is not shown to be gone.

At 9d0d8390, three trials with `--faults 25` ran side by side to their end, on 10 cores each of an otherwise idle machine. All passed, in 58 to 61 s, with no loss and no healthy move.
Together they used about 20 cores, so they were not saturated, and say nothing about 6 cores.

| Seed | Peak unsaved age, s | Least ring headroom, s | Slowest 1% of `status`, s |
|---|---|---|---|
| 7101 | 2.7 | 4.3 | 0.84 |
| 7102 | 1.4 | 3.6 | 0.83 |
| 7103 | 1.2 | 3.9 | 2.9 |

## Two related findings

**A late save that was not late.** With two slow writers and no control plane, seed 3 of `slow_scenario.py` saved ticks 1.2 s after they had left the ring. A trace showed that
proxies were asked with 1 s of headroom. The save was traced only when the slow writer had read the proxy's reply, 2 s later. The proxy now traces its own
saves, and that seed has 0.9 s of headroom. `test_slow_seeds.py` requires headroom, and no loss.

**The controller's reported extents** were dropped only when the final tick passed them, which a blocked fence delays without limit. They are now dropped once they are committed.
That list does not explain the controller that once grew by 93 MiB in chaos on `two-cells`, or not alone. In six trials since, the largest growth was 32 to 74 MiB, and one
trial exceeded the limit of 64 MiB. That growth was not traced.

## What has no cause but a lack of CPU time

On `lab`, 0.3.1 and d4d091bd took turns on 32, 24 and 18 cores of the same machine, once each, with 50 polling clients. The cluster needs about 15 cores. Each trial had three dumps with the faults of
[endangered-slots.md](endangered-slots.md#on-lab), a rack's loss while 50 clients poll `/slots`, a cell controller at 2% of a core, and a wiped disk.

| | 0.3.1 on 32, 24, 18 cores | d4d091bd on 32, 24, 18 cores |
|---|---|---|
| Dumps that lost data to failures in several racks | 0 of 9 | 0 of 9 |
| Their least ring headroom, s | 1.8, 2.0, 0.03 | 2.1, 1.6, 0.8 |
| Slowest reply of `/slots`, s | 7.4, 23.0, 19.7 | 6.5, 7.7, 17.5 |
| Median reply of `/slots`, s | 2.4, 4.2, 3.9 | 1.2, 1.2, 4.3 |
| Handover of the starved controller's term, s | 1.2, 2.4, 1.0 | 1.5, 1.3, 1.2 |
| Repair of the wiped disk, s | 12, 11, 8 | 11, 7, 15 |

So the losses in several racks, the late handover and the long repair do not recur, with or without today's changes. Earlier fixes explain them, and the headroom that is left
follows the spare cores. Concurrent requests for `/slots` already share one pass, which waits while any slot's data does, so their latency is the controller's
backlog after a rack's loss. It is still seconds on 32 cores. That replaced writers go on saving for some seconds was not measured again. Their fence waits in the same queue, and it costs only duplicates.

A trigger once missed two bursts while every API server timed out, on cores that other clusters shared. That scenario, 160 slots on the servers of `small`, uses 2.9 to 3.4 cores. On 4 cores of its own, all 12 bursts of
four trials had a complete dump, with alerts within 0.8 s. On 2 cores and on 1, the API servers timed out in the same way.

## Tests

`tests/simulation/test_overload_feedback.py` has the loops of reports, proxies and standbys, and the controller's extents. Each of those tests fails without its change. The simulation
charges no CPU time per log, so the window's floor has only `tests/unit/log/test_window.py` and the benchmark.
