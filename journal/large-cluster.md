# 1,080 servers on one machine

**Status:** superseded by [cells](cells.md). No timer depends on the cluster's size now.

## Problem

`large` (1,080 servers, 6,000 slots, 8,227 OS processes) did not become healthy in 170 s on 32 cores. The controller's
term changed every 2 s. The target of `runctl bench row-loss` is a peak unsaved age of 2 s, with the active controller
under half a core. **Neither is met:** the worst of five trials of commit a996ec1 are 4.55 s and 0.61 cores, and the
medians 3.37 s and 0.48 cores. None of the five lost data or moved a healthy slot.

**The simulator gives the controllers their own cores on `large`.** Of 32 cores, the controllers' servers have 2, the
other etcd and API servers 4, and all other servers and the front-ends 26. This stands in for a controller's own machine.
The current figures do not show how a controller behaves when it shares its cores with the data plane.

## Roofline

| Step after the fault | Least time |
|---|---|
| Data that the lost owner had not flushed | 0.5 s |
| Failure timeout | 0.89 s |
| 608 grants, then 1,700 chain changes, through one controller and etcd (estimate) | 0.3 s |
| Fence, tail and new data, two of which wait for the commit interval | 0.2 s |
| Sum | 1.9 s |

The limit on one machine is the number of wake-ups, not bytes. The payload is only 55 MB/s, but an idle readout process
costs about 0.25 ms per wake-up, probably because 3,000 interpreters share one 32 MB cache. A storage node spent about
1.5 ms per append. Shorter timers therefore saturate the machine, and longer ones use up the 2 s.

## First runs

These were taken while other tests used several cores, and each is a single run. Changes were measured in groups,
because one run takes the whole machine for two minutes. Where a gain is attributed to one change, the evidence is the
CPU time of the one kind of process that it affects.

| Run | Changes since the previous run | Boot | Cores in a dump | Row loss |
|---|---|---|---|---|
| 1 | Heartbeats during greetings; 6 cores kept free of ordinary servers | 99 s, 26 terms | 24, in a run | Not reached: `run start` took 33 s, and `get slots` timed out |
| 2 | A heartbeat every 64 messages; no resignation after an own stall; storage maps in batches; a higher garbage collection threshold; a paced scrub. Also gRPC commits and election backoff, made for other reasons | 46 s, 1 term | 26 | Detected after 6 s; no grant within 45 s |
| 3 | Flush every 0.5 s, not 0.36 s; commits 0.1 s apart; repeated alert windows ignored; append timeout 0.74 s, not 0.35 s; control plane pinned to 6 cores | under 40 s | 19 to 22 | Peak age 32 s, 121 healthy moves, no loss, controller 0.38 cores |
| 4 | 8 pinned cores; an etcd request is late after 0.2 s, not 0.04 s; trims answered from an index | about 45 s | 18 to 23 | Peak age 4.2 s, no healthy move, no loss, controller 0.59 cores |
| 5 | None; other tests used about 14 cores | about 80 s | 14 to 23 | Stopped after 150 s, before any fault was logged |

- **Term changes.** One iteration of the event loop reads thousands of sockets, and the heartbeat timer waited behind
  them. Each new term made every daemon redial and report, so the successor stalled too. Heartbeats during the greeting
  alone did not help (run 1). They are now counted in messages, because uvloop's clock stands still within an iteration.
- **Storage CPU** fell from 9.3 to 5.5 cores between runs 2 and 3, and the interception of its syncs from 1.4 to 0.6.
- **Readout CPU** fell only from 8.9 to 7.8 cores. About 4 of those are used with no run at all.
- **The controller's 0.38 cores in run 3 are not a success.** It spent two thirds of the time in the run queue.

### Wrong guesses

- The scrub reads small tables almost without pause, and looked like the main cost of storage. Pacing it gave at most
  1 core (8.5 to 7.6). Pacing it on `small` too made a corruption test fail, so there is no pacing up to 40 servers.
- Keeping cores free does not bring the controller to them. It got 0.25 cores while 2 were idle.

### What run 4 showed

In run 4 the row was detected after 0.85 to 1.04 s. The grants were committed in two rounds, after 2.1 s and 3.3 s, and
the last slot resumed after 3.6 s.

1. **Two rounds.** 25 of the 96 owners were left for the second. The likely cause: an append that storage relayed more
   than 0.14 s after its writer's last heartbeat counted as proof of life, but at this size a dead writer's append can
   be relayed 0.46 s later. A larger margin would evict live writers whose heartbeats are lost.
2. **A round took 1.1 s**, against an estimate of 0.15 s. It built a snapshot of all 6,000 slots, and queued
   with the chain changes of 1,100 slots that lost a replica.
3. **The controller's steady load** was a quarter heartbeats and a quarter socket writes: keepalives, and replies to
   progress and alert reports.
4. **A starved controller did not degrade gracefully.** Run 3 moved healthy slots, and with the code of run 4 one boot
   was still not healthy after 130 s at a load average of 230.

## Later changes

The measurements of these changes were not kept, so **the gain of each by itself is not known**. Figures in this table
come from the commits' messages and comments, and were not measured again.

| Area | Commit | Change | Reason |
|---|---|---|---|
| Detection | 5c68f7b, b628d36 | An append carries its writer's heartbeat sequence, and proves life only if it followed a lost heartbeat | A dead writer's last append delayed its eviction by 1.4 s |
| | 0fa1a17 | The active controller reads heartbeats at least every 20 ms | That interval grew with the heartbeat interval |
| | 0f2b84a | The nodes of a lost rack expire together | The last node's grant queued behind the first takeovers |
| Grants | 75b4aea | The append timeout is half of the failure timeout: 0.445 s, not 0.74 s | Chain changes should start before the grants are due |
| | a36d7e4 | Grants go to the head of the commit queue, and are sent without a storage map that changes nothing for the owner | A whole takeover has yet to follow a grant |
| | 30a4386 | Eight more batches run while 150 transactions are queued | A busy event loop makes each round trip slow |
| | 4034822 | A segment change waits for the periodic report | Hundreds of extra reports delayed the remaining chain changes |
| | 39f0f80 | etcd timeouts allow for the event loop's delay | A probe's timeout closed the commits' connection, and each new route repeated them |
| | 797699e | etcd syncs its database every 2 s, not 0.1 s | Requests wait for that sync, and durability comes from etcd's log |
| | bf925d8, 34ffb45 | Above 3,600 logs, archive planning yields to a failover, and to a dump while storage has space | A pass takes much of a second |
| Takeover | 0b62df5 | Fences and a segment's first append skip the commit interval | Each could wait 0.1 s |
| | 90d34a3 | The replica search stops at the first node without a cost | It computed the cost of every storage node |
| | 163e0e2, 1cdda48 | A fenced tail is read during the fence's sync, and concurrent reads of one log file are batched | Separate reads took 40 to 60 ms of a rack's takeover |
| Controller load | cce0ce6 | Health comes from indexes, and the capacity check counts slots before it places them | Health queries and alarm polls were half of the controller's Python time |
| | 40cd6f8, d8df265 | Alarms are polled once per progress interval (1.54 s), and a health report is reused for about half of one | Both still scan slots. The cost is later alarms and an older status |
| | f17fd32 | Controller connections are pinged every 2 s, not 1 s | Progress reports then make pings unnecessary |
| Machine load | 774a191 | A process's heartbeat, flush and keepalive timers share wake-ups | Wake-ups cost more than their work |
| | 58d835d | After a transition, the agents together write 150 caches per second | All 1,080 wrote within one second |
| | ab83179 | Forked daemons share the spec's indexes | Each process built its own |
| Healthy moves | d9d90c1, e2dfa4e | A lag that most slots share moves none, up to a limit below the ring's depth | Each move added load, which made more slots lag |
| | 08e148c | An owner that reported a new schedule version since the previous scan is kept | Late scans classified it as stuck |
| | ed572b2 | A move for lag needs three scans: 4.6 s, not 3.6 s | Two late scans can see the same report. The cost is a later move from a faulty owner |
| | 9794730 | Lag is not attributed to owners after 500 changes of slot records within two scans | Those changes queue in the controller for seconds |
| Simulator | d845183, 35e4fb0 | Each controller had its own core, of 8 for the control plane; now they share 2, of 6 | The active controller waited behind etcd's threads. The second step returns 2 cores to the data plane |

0b62df5 removes up to 0.2 s from the roofline, which leaves 1.7 to 1.9 s.

## Current trials

`runctl bench row-loss --trials 1 --seed S --json` on a virtual machine that ran nothing else: 32 cores (AMD EPYC),
126 GiB, ext4, Python 3.11.7. The first six trials alternate in the order shown. b7055e7 lacks ed572b2, d8df265, bf925d8,
35e4fb0, 9794730, 30a4386, 34ffb45 and 1cdda48. The last two are one run with `--trials 2` on a second such machine.
Every trial passed its audit with no lost tick.

| Commit | Seed | Peak unsaved age (s) | Resume (s) | Ring headroom (s) | Healthy moves | Controller cores | Status p99 (s) | Fault in look-back |
|---|---|---|---|---|---|---|---|---|
| b7055e7 | 101 | 5.423 | 4.217 | 4.557 | **82, failed** | 0.627 | 1.276 | No |
| 1cdda48 | 101 | 4.344 | 3.796 | 5.636 | 0 | 0.530 | 0.396 | No |
| b7055e7 | 102 | 4.413 | 3.020 | 0.967 | **1, failed** | 0.829 | 0.408 | Yes |
| 1cdda48 | 102 | 3.837 | 2.630 | 1.707 | 0 | 0.851 | 0.258 | Yes |
| b7055e7 | 103 | 3.574 | 3.076 | 6.406 | 0 | 0.557 | 0.121 | No |
| 1cdda48 | 103 | 3.485 | 2.866 | 6.495 | 0 | 0.484 | 0.721 | No |
| 1cdda48 | 104 | 3.843 | 3.301 | 6.137 | 0 | 0.520 | 0.230 | No |
| 1cdda48 | 104 | 3.000 | 2.365 | 6.980 | 0 | 0.468 | 0.797 | No |

The first pair is not a fair comparison. The host has other tenants, and the virtual CPUs together waited 462 s for it
during the first trial and the three `rack-loss` trials that followed. That wait was 44 s for the second trial, and 3 to
5 s for the next four.

1cdda48 has the lower age in each pair, but its median lies inside the range of b7055e7, so no gain in speed is proven.
It moved no healthy slot in five trials, whereas b7055e7 did in two of three.

## What stands in the way

These trials were not profiled.

1. **The time after detection.** The last slot resumes 1.5 to 2.9 s after the failure timeout, against at most 0.5 s in
   the roofline. The likely cause is the queue of about 2,300 grants and chain changes in one event loop. How the time
   divides between that queue and the takeovers is not known. Sharding the controller has not been tried.
2. **The roofline is within 0.3 s of the target.** The flush interval and the failure timeout take 1.4 s, and they are
   that long because 8,227 processes share 32 cores.
3. **The look-back alone can exceed 2 s.** Its peak age was 1.76 s and 2.45 s with 1cdda48 (seeds 103 and 101), before
   any fault.
4. **The controller's load after an alert.** `controller_cores` is the mean from the alert to the fault. It was 0.85 when
   the fault came during the look-back, and 0.47 to 0.53 otherwise.

## At commit 27f3987

| Trial | Peak unsaved age, s | Resume, s | Least headroom, s | Controller cores |
|---|---|---|---|---|
| 1 | **Failed** | | | |
| 2 | 3.14 | 2.55 | 6.84 | 0.71 |
| 3, in the look-back | 4.79 | 3.42 | 0.43 | 0.80 |
| 4, in the look-back | 3.32 | 2.25 | 2.31 | 0.93 |
| 5 | 3.22 | 2.74 | 6.76 | 0.50 |

**The first trial timed out:** about 75 slots had not acknowledged their windows when the run stopped, and at least one still
had not 90 s later. It was not audited, so it may have lost data, and its logs were not kept. It was the first large cluster
on a new virtual machine, whose first access to memory is slow. One attempt to reproduce it in the same way, at 8483040, passed
with 3.75 s.

## Reproducing the timeout

One trial each, with seed 1, while other jobs ran too. The first three are of 9f61126, and the last also has the bound on a mass
failover that is described below.

| CPU contention for about 25 s from the fault | Result |
|---|---|
| None, on a new virtual machine | 4.56 s, then 2.98 s in a second trial; no loss |
| 24 cores, and 120 busy loops in one scheduling group | 5.34 s; no loss |
| 20 cores, and 908 busy loops with a group each | **The same timeout, and loss.** The takeovers ended 32 s after the fault. |
| Two busy loops on each core of the control plane, which left the active controller about a quarter of a core | **35 s, and loss.** The audit passed. |

No slot was stuck. All 6,000 were capturing, with nothing pending. The takeover had come more than a ring's depth after the dump's
end, so the dump's last ticks were gap records in a spool's bridge, which the save trace omits. The benchmark now reports
such a loss instead of waiting, and keeps the logs after an error. **So the trial at 27f3987 probably lost data**, to a slow host.

The controller needs about half a core for heartbeats and reports at this size. With less, each iteration of its event loop
finds more messages than the previous one, and no grant or chain change was confirmed until the contention ended. In a profile of that
state, socket writes took 24% of the samples, heartbeats 22%, progress reports 12% and alert reports 5%.

| Option | Decision |
|---|---|
| Agents repeat a recorded alert every 12 s at this size, not every 2 s | Kept. It removes 450 requests a second. Smaller clusters are unchanged. |
| A mass failover excuses an owner's lag for at most half of the ring | Kept. A review found that continual changes could otherwise protect a faulty owner indefinitely. It was not the cause. |
| Owners report less often when replies are late | Not built. A missing report counts against an idle owner, so it would move healthy slots. |
| The controller defers and merges routine messages | Not built. By the profile, receiving them is still about a third of the load, so it would at most triple the margin. |

A starved control plane remains outside the design, and `docs/guarantees.md` says so.

## At commit a996ec1

Five trials, on a machine that ran nothing else. None lost data or moved a healthy slot. They did not alternate with the older
commit, so the lower controller load is not a proven gain.

| Trial | Peak unsaved age, s | Resume, s | Least headroom, s | Controller cores |
|---|---|---|---|---|
| 1 | 3.37 | 2.85 | 6.61 | 0.47 |
| 2 | 3.31 | 2.75 | 6.67 | 0.50 |
| 3, in the look-back | 3.74 | 3.21 | 3.30 | 0.61 |
| 4 | 4.55 | 3.95 | 5.43 | 0.48 |
| 5 | 3.21 | 2.63 | 6.77 | 0.45 |

## At commit 68346c57

With cells, and on one machine of 32 cores, **`large` does not become healthy, so no run starts and `row-loss` cannot run.** Two boots were tried: one at an earlier commit with a profiler, which was ended after 300 s, and this one without.

The servers were up after 30 s. From then on, both the control plane's 9 cores and the other 23 were saturated, for the 290 s of the trial. With no run:

| Writers | Storage | Cell controllers | Agents | etcd | Run controllers | Front-ends | All |
|---|---|---|---|---|---|---|---|
| 19.6 | 3.9 | 3.4 | 1.6 | 0.9 | 0.5 | 0.4 | 30.8 cores |

That is not the idle cost, but a boot that does not end. The controllers logged a storage node as silent 25,693 times, and writers more often. A start was refused, because no health report arrived within 2 s.
An earlier commit had reached 22.4 cores after a boot of 174 s.

One cell of the same shape, with 120 writers on 6 shared cores, became healthy in 21 to 27 s. It then started a run in 1.0 to 1.4 s and stopped it in 0.9 to 1.6 s, on a busy machine. In one trial its writers idled at 9.6 millicores each,
which would be 9 cores on `large`. In two others, they used twice that while the cell still sent 90 assignments a second after the boot. Each assignment makes a writer reconcile, send its record to five storage nodes, and report to
its peers. On virtual time, where all daemons arrive together and none is late, 240 slots need only 25 further leases after their first ones.

So the likely cause is a feedback loop, which was not confirmed on `large` itself: daemons that wait for a core miss the failure timeout of 1.05 s, their leases and nodesets are replaced, and the assignments keep the cores busy.

| Change | Effect |
|---|---|
| One request for the proxies of all slots with the same cabling | About 960 requests after a boot instead of 18,000. Each ranks all 960 writers. |
| Assignments that change only dormant leases wait behind the review that causes them | No gain was visible in the single cell. |
| Connections to controllers are pinged after 2 s instead of 1 s, where the flush interval is 0.5 s | Agents get 240 pings a second in the single cell instead of 388. |

Next: make no replacement that no tick waits for while many daemons are late, and place the first leases only when the boot's load has passed. The logs of the saturated trial also had 105 planning tasks
of ended terms that were destroyed while pending, and six message handlers that failed. Their tracebacks were not kept. [A smaller cluster](bugs/queries-outlive-their-term.md) later showed a cause of both.
