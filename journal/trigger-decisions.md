# How a trigger decision reaches the front-ends

## Problem

A decision must give exactly one record through any one failure, with a reply within 0.2 s, 100 times a second. It may not write to etcd, and must
work without a control plane. So the API servers, which have no connections to each other, must agree on three things: which IDs exist, how much of the
rate limit is used, and which run is open. Each refusal must be counted durably too.

## Decisions

Only the chosen options were built, unless a figure says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows an ID? | The front-ends that record decisions. Every batch first asks all of them. | Submitting at once, which saves a round trip. The rate limit would then come before the duplicate check, and refuse the retry of a trigger that has a record. |
| Which front-ends record? | The first two that answer, in one order for a run. | A rendezvous hash of the ID. It spreads a load that is tiny, splits each batch, and leaves no front-end with the whole count. |
| In what order? | The first recorder, the second, and then the slots' front-ends. | All at once. Two requests with one ID and different ticks would be cut differently on different front-ends, and a refusal could leave data behind. |
| Where is the rate limited? | In each API server, which also debits what the recorders have counted from the other servers. A flood of ten times the limit through three servers passes 200 to 230 of about 2,000 in the simulation, where one bucket allows 220. | A bucket per server passes three times the limit, and a third of it each refuses a sender that uses one server. A bucket in the first recorder is exact, but a recorder that stalls and wakes admits what its successor has refused, and every lab's front-end would have to implement it. |
| Where is dead time kept? | In the decision stream, as one entry per batch, type and reason. It is recorded twice before the reply. | Counters that API servers write to etcd every few seconds. A kill loses the latest, and an outage of etcd all of its own. |
| What is dead time in seconds? | The refused share of the triggers, times the unpaused time. | The sum of the refused windows: 3 ms each says nothing about the share that was missed. |
| Which run is open? | A poll of etcd every 0.25 s, or else of nine agents. A state older than a quarter of the ring gives status 503. | The watch alone. A server that restarts without etcd has none, and one that is cut off would accept triggers for ever after a stop. |
| A front-end is late | Wait 0.12 s once. Until it has answered in time again, deliver to it in the background. | A timeout per request, which would add 0.12 s to every reply for the whole outage. |
| An API server is late | The client also asks the next one after 0.1 s, and stays with the one that answers. | The ordinary failover notices a dead server after 0.75 s. Sending to all servers, as alerts do, triples the load, and counts each refusal up to three times. |

The default `max_rate_hz` is 100, but at most half of the time in windows. A flat 100 would let a type with windows of 1 s store the raw stream 100 times.

## A stop is always a race

`run stop` chooses its tick before etcd commits it, so for some milliseconds every API server accepts ticks after the stop. At 25 Hz that hits a good share of all stops. The
design said that a record belongs to the run that contains its tick, and such a trigger would have had no record. Refusing it needs a linearizable read per batch and a lock against the stop.
Instead the decision names its run, and the run's trigger streams last a ring's depth longer anyway.

## What failed

- **A refusal that hid a record.** The first client returned the first reply. With 64 threads on one client at 100 requests a second, on four overloaded cores, requests queued for seconds in the client itself, each
  was hedged to all servers, and the median reached 6 s. 244 triggers were answered `rate_limited` or `expired` although another attempt had made their record. I had seen this case in the
  simulation and judged a note in the message to be enough. Now a refusal that depends on time waits for the other attempts, and becomes `outcome_unknown` if one gets no reply. And concurrent
  calls share at most two requests, so lateness no longer multiplies the load. A repeat that one server refuses while another accepts it still counts as dead time.
- **Agents did not serve their run state** to API servers, only to controllers. The simulation's model of an agent did, so its test passed. On a real cluster, API servers that restarted
  without etcd accepted nothing until it returned. They now accept again 1.5 s after the kill, on `small` on a busy machine, and a cluster test covers it.
- **A batch of 100 took 98 ms** on `small` on a busy machine, of which the API server had 10. Front-ends cut the windows before they replied, and three of them are asked in sequence.
  They now reply first. I did not time that change alone.
- **A replica's token** is checked in etcd on each request, for up to 0.3 s, and every 2 s during an outage. That is fine for an alert, but alone exceeds a trigger's budget. A trigger waits 0.03 s,
  and the lookup's result applies to later requests.

## Measurements

The [reply times](#reply-times) on `lab` are from three trials of a script that is kept as commit 3106bc6b, `latency.py`. Medians of one trigger at a time, in ms:

| Interface | Trials |
|---|---|
| HTTP | 14.5, 12.8, 13.7 |
| Client | 15.9, 15.1, 14.9 |
| SDK | 16.3, 14.2, 15.5 |
| SDK from an event loop | 18.1, 16.2, 16.1 |
| Command | 616, 530, 557, where `runctl status` takes 591, 617, 516 |

The client and the SDK add 1 to 3 ms to HTTP. The worst gap was the collapse of a shared client above. The slowest single reply took 201 ms, at 100 a second without a fault.
`small`, with 2 front-ends, answers in 6 ms even on a busy machine. I did not profile the difference. The likely cause is that `lab` has more recorders to ask and more front-ends to wait for.

The promise check with `--triggers` on `small` passed through a rack loss, killed leaders, a rack loss without a control plane and a blackout, with 615 accepted, 126 duplicate and 1,023 refused triggers.

## Reply times

These are the worst of three trials on the simulated `lab`, with all its servers on one machine of 32 cores. Each trigger reads 3 ms of ten random slots. One client sent 25 a second at random
times, open-loop, for 8 to 10 s, and each fault began after the first second. All were accepted. [`runctl bench triggers`](../docs/benchmarks.md) measures the whole path, up to the saved records.

| Condition | Median | 99th percentile |
|---|---|---|
| No fault, at 100 a second | 37 ms | 140 ms |
| The rack of the client's API server loses power | 21 ms | 135 ms |
| A module's front-ends are down | 22 ms | 79 ms |
| A front-end is frozen | 23 ms | 157 ms |
| etcd and all controllers are frozen | 18 ms | 35 ms |

One trigger at a time takes a median of 15 ms over HTTP, 16 ms with the client or the SDK, and 0.6 s with the command, which is mostly its start-up. A batch of 100 takes 77 to 128 ms.
