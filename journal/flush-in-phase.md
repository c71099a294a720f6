# Flushing in phase, and reusing a pass

The target was half of 0.3.1's cores on `lab`, at the same flush interval. **It is missed.** [Where the time goes](where-the-time-goes.md) has the final trials.
Unless a figure names `lab`, it is from a busy shared machine, and from a cluster with `lab`'s slots per writer and writers per storage node.

## Why a flush costs so much

A writer used 3.9 ms per flush, for 2,200 function calls, three quarters of it in the interpreter. One flush of the core alone, on one core, as the median of 40:

| Before the flush | Nothing | Sleep 2 ms | Sleep 80 ms | Spin 80 ms | Scan 3 MB | Scan 64 MB |
|---|---|---|---|---|---|---|
| Microseconds | 240 | 547 | 910 | 656 | 340 | 822 |

So about three quarters of the cost is misses of the last-level cache, which the machine's other processes have overwritten meanwhile. Spinning does not prevent that.
The cost follows the distinct code and data that a flush touches. A loop over more logs is cheap, and whoever touches an object first pays for it.

| Tried on half of the writers of one cluster | Gain |
|---|---|
| Huge pages for the heap, by `MADV_COLLAPSE` | 1 to 2%, for twice the private memory |
| Pinning each writer to one core | 3%, which is noise |

## Each change by itself

| Change | Gain in a run | Method |
|---|---|---|
| A cell's writers poll together, and a commit waits 10 ms for them | Storage 2.10 to 1.36 cores, front-ends 0.90 to 0.68, writers 5.39 to 5.48. The median unsaved age stays 0.111 s. | `lab`, one trial each. The first had a busy host. |
| The same | Storage 0.42 to 0.20, front-ends 0.16 to 0.10, writers unchanged | 25 writers, one trial each |
| The steady plan | Writers 3% | 10 writers, both clusters at once |
| The plan, with shortcuts in the reply checks, the copyset choice and the ledger | Writers 0.811 to 0.684 cores, and 2,230 calls per flush to 1,470 | 20 writers, both clusters at once |
| Pings between writers every 64 s, and dormant slots' front-ends probed every 6 s | Writers unchanged, and 6% when idle. Keepalives per flush fell from 0.9 to 0.25. | 10 writers, both clusters at once; virtual time |
| Less work per entry in storage, and a MAC that is keyed once | Not measured | |

**The phase had been [rejected](writer-fixed-cost.md) for a slow failover, without a control.** The same benchmark out of phase has given 0.19 to 0.28 s. The first version also kept the old rule
for commits, at most one every 20 ms. So the first append of a burst was synced alone, and all others waited 20 ms. Now the first waits 10 ms for the others. A poll just after the end of a
grid interval gains that time back, because its oldest fragment is 83 ms old and not up to 100 ms.

On shared cores, the burst lasts as long as the flush's work over all cores. Beyond about half of the machine, heartbeats would vary by more than a standby's allowance.
So each cell has its own phase, and a writer with over 1 MiB per flush keeps a random one.

**The plan is a cache, not a second path.** It skips admission, grouping, flow control and the standbys' check, and only chooses what is read. Events discard it unless they are on a short list,
so a new kind of event is safe by default. Its cost is that a standby compares its owner's progress with its own schedule once a second, and not twice. After a new schedule, it still does so after 0.5 s.

## Wrong guesses

- We expected address translation in the virtual machine to explain the cold cost. Huge pages showed that it does not.
- The profile gave the pass 15% of a writer, and the plan removes nine passes in ten. It gained 3%: the next function that touches each slot now takes its cache misses.

## Not done

| Option | Why not |
|---|---|
| Two phases per cell, to halve the burst | A standby would need a second wake-up per flush for its peers' deadlines. |
| Send the heartbeat at the poll, and read the peers' with the acknowledgements | It saves one wake-up in five. An owner that fails during its append would leave data unsaved for 0.25 s. |
| Fewer standbys per owner, or full writers beside empty ones | They cut messages, but also the slack that a failover needs. |
| Report only to the peers whose slots have changed | In an overload we counted five reports per writer and flush, so this is the next step. There was no time to test it. |

## What stands in the way of half

No part of a writer's flush has more than an eighth of its time. The kernel has a sixth, for about 18 messages per flush. Half needs fewer flushes, which slows the failover, or machine code
that all processes share in the cache. The prototypes measured 14% for a newer, optimized interpreter, and up to 23% of the writers for mypyc.
