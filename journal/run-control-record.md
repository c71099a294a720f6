# One control record for all run state

## Problem

Run numbers are global, a dump defers stops in every partition, and `apply` must not remove a slot that a concurrent
start is about to request. All of these must have one order (P3), whichever of three API servers receives them.

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keys | One record with every partition, counter, exclusion and unsettled run or dump | A key per partition: nearly every transition also reads the counters and the dumps, so it would compare them all anyway. |
| Who commits | The API server; the controller only finishes transitions | The controller: a stop would wait for a controller failover. |
| A stop during a dump | A flag, which the controller turns into a tick when the dump ends | A `stop_tick` in the future: it needs no controller, but each further alert would move a tick that a client has already seen. |
| Lost ticks of a run | Computed from the loss index on each read | Stored when the run settles: `declare-lost` adds losses to runs that settled long ago. |
| Slots of a run | Copied into the run in range notation | Read from the configuration: slots may be added and removed in mid-run. |

## Refusals are stored

Storing only successes under the request ID is not enough. Attempt 1 of a start stalls in API server A. The client
retries on B and is refused because a run is open. That run stops, A wakes and commits: a run has started although its
client was told that nothing changed. So a refusal is a transaction too. The cost is one write per refusal, and a user
needs a new request ID to try again.

## Cost

CPU milliseconds for the computation alone, three runs each, on a shared and heavily loaded 32-core machine.

| Step | 600 slots | 6,000 slots |
|---|---|---|
| Decide and encode `next` | 0.5 to 0.6 | 3.5 to 3.7 |
| Track one ended run until every slot has saved it | 0.5 to 1.1 | 4.5 to 6.6 |
| Progress of an open dump | 4.5 to 8.6 | 42 to 43 |
| Build and encode the list of 10,000 runs | 204 to 258 | 176 to 256 |
| Uptime over 10,000 runs | 133 to 245 | 457 to 478 |
| Default `get gaps` | 82 to 116 | 272 to 276 |

A run record has 492 and 753 bytes. The tracker is a stack of unsaved logs, and a progress report tests only its top,
so the figure above is for the whole stop and not for each report.

`runctl bench transitions --profile lab --trials 4`, at a load average above 100 on those 32 cores, lost nothing and gave
p99 times of 2.9 s for a start, 3.2 s for a stop and 0.38 s from an alert to the first acknowledgement on all slots. All
three miss their targets (0.25, 0.5 and 0.25 s). The trial does not show how much of that was the load.

Listing every gap of 10,000 runs on 600 slots would take 6 million rows, so `get gaps` defaults to the latest 20,000.
Every view still reads the whole loss index from etcd. That has not been measured with a large index.

## Checking linearizability

The checker's model shares no code with the transitions. Attempts with one request ID are merged into one operation
that lasts from the first attempt to the first reply, and an unanswered one may apply at any later time or never. A
history of 3,393 attempts by 8 clients, with 235 runs, 27 dumps and nine faults, was checked in 0.8 s and was valid.
The model treats `initial`, `configuring` and `configured` as one state, because `run start` configures implicitly.
