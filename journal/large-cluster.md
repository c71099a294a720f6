# 1,080 servers on one machine

## Problem

`large` (1,080 servers, 6,000 slots, 8,227 OS processes) did not become healthy in 170 s on 32 cores. The controller's
term changed every 2 s. The target of `runctl bench row-loss` is a peak unsaved age of 2 s, with the active controller
under half a core. **The target is not met.**

Every figure below was taken while other tests used several cores, and each is a single run. Changes were measured in
groups, because one run takes the whole machine for two minutes. Where a gain is attributed to one change, the evidence
is the CPU time of the one kind of process that it affects.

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

## Runs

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

## Wrong guesses

- The scrub reads small tables almost without pause, and looked like the main cost of storage. Pacing it gave at most
  1 core (8.5 to 7.6). Pacing it on `small` too made a corruption test fail, so there is no pacing up to 40 servers.
- Keeping cores free does not bring the controller to them. It got 0.25 cores while 2 were idle.

## What stands in the way

In run 4 the row was detected after 0.85 to 1.04 s. The grants were committed in two rounds, after 2.1 s and 3.3 s, and
the last slot resumed after 3.6 s.

1. **Two rounds.** 25 of the 96 owners were left for the second. The likely cause: an append that storage relays more
   than 0.14 s after its writer's last heartbeat counts as proof of life, but at this size a dead writer's append can be
   relayed 0.46 s later. A larger margin would evict live writers whose heartbeats are lost. The writer should put its
   heartbeat sequence in each append, so that no margin is needed.
2. **A round takes 1.1 s**, against an estimate of 0.15 s. It has not been profiled. It builds a snapshot of all 6,000
   slots, and queues with the chain changes of 1,100 slots that lost a replica.
3. **The controller's steady load** is a quarter heartbeats and a quarter socket writes: keepalives, and replies to
   progress and alert reports.
4. **A starved controller does not degrade gracefully.** Run 3 moved healthy slots, and with the code of run 4 one boot
   was still not healthy after 130 s at a load average of 230. `large` needs an otherwise idle machine.
