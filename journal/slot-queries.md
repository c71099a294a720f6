# `GET /slots` under load

## Problem

On `lab`, `/slots` took seconds after an alert or a rack's loss, and had no reply for 120 s from controllers at 1% of a core
([promise-check-backfill.md](promise-check-backfill.md)). A cluster with the 600 slots of `lab` on 24 writers reproduced it on 8 cores of a busy machine: with 50 clients
and a rack loss in a dump, the median was 3.3 s, the p99 24.7 s, and 14 of 174 requests failed. Profiles showed three causes.

| Cause | Evidence |
|---|---|
| Queries had no budget while a report was queued or a slot was behind, which is exactly when they are wanted. They then shared 1 ms per iteration with all older work. | From the code. Followers' `GetLogLayouts` and `GetLogProgress` wait in the same queue, which fits the raw followers' 20 s. |
| Each client cost the API server 600 Pydantic models and their encoding, and took one of its 32 places for queries. | 31% of its time with 50 pollers, and 0.43 cores per server |
| A starved controller cannot answer at all: one pass is 25 ms of CPU time, which is 2.5 s at 1%. | |

## Options

| Option | Result |
|---|---|
| Queries get 2 ms per iteration whatever waits, and an item that overruns is charged to the next iterations | Chosen, and it removed the flag `has_endangered_slots`. An earlier unconditional budget had lost data in `test_queries_do_not_delay_slots_without_an_owner`, where one item costs 6 ms and so took a third of the time. With the charge, that test passes. |
| One shared request per API server, at most one per 0.18 s, and one encoding of its reply | With the first change, p99 0.53 s in a quiet run on `lab`. But three servers still cost the controller 0.38 cores. |
| The same interval in the controller, for all servers together | Chosen: 0.16 cores. |
| The pass runs outside the work queue, 128 slots per iteration | Chosen. The interval already bounds its share, and in the queue a pass needed a dozen iterations of a saturated loop. |
| Send the slots with every summary | Not built: the controller would pay for 600 descriptions several times a second with no client. |
| After 0.6 s, answer with the previous reply or etcd's records | Chosen. Such rows have the state `unknown`, no rate or lag, and `age_s` above 0, so a client of an earlier release cannot take them for current. |

## Result

Three alternating trials on `lab`, on an otherwise idle 32-core machine, with 50 clients of `/slots` and 50 of `/status`. A dump starts, and 4 s later a rack without control roles loses power.

| Seconds | b34ce95f | 0.3.1 |
|---|---|---|
| `/slots`, p99 (target 1) | 0.92, 0.84, **2.26** | 4.02, 2.52, 2.45 |
| `/slots`, slowest request from 2 s after the fault | 0.69, 0.68, 0.64 | 4.04, 2.64, 2.47 |
| `/status`, p99 (target 0.1) | **0.44, 0.16, 2.06** | 0.93, 0.80, 0.62 |
| `/status`, slowest request from 2 s after the fault | 0.09, 0.05, 0.05 | 0.24, 0.36, 0.24 |

The misses are in the seconds after the alert, before the fault. In the third trial both endpoints stalled for up to 3 s then, which was not traced. How many answers were old was not counted.
In an earlier trial with a temporary profiler, the cell controller's process ended after the fault. The profiler's signal handler is suspected, but the log was not kept.

## Wrong guesses

- Every old answer was first marked `Runctl-Partial`. A client then asks all three servers, and each waited its 0.6 s for the same slow controller: p99 1.9 to 2.2 s
  in a rack loss. Now only an answer from etcd or one over 2 s old is partial, and a server that has already waited in vain waits only 0.12 s.
- One timeout for all callers would have changed scripts, which act on the owner that they read. The Python client and the command pass `wait_s=3`, which outlasts an election.

## What it does not fix

The promise check's step `starve_all_controllers` also needs a run to start with all controllers at 1% of a core. On `lab`, a cell controller needs 30% to apply the reports that
prove health, and a standby 5% for the heartbeats alone. So the refusal is right, and that step can pass on `lab` only with a share that grows with the cluster. It was not changed.

## At commit 68346c57

One trial of `python -m runctl.sim.bench.control_load lab`, after its 100 runs and with a busy host: the p99 of `/slots` was 0.81 s, and 86 of its 811 answers had a slot whose state was `unknown`. That of `/status` was **1.35 s**.
Nothing in `/slots` itself had changed. A status request now shares the token check's read of etcd, where it had needed a second one, so 50 pollers cause half as many reads.
That does not prevent the stall after an alert, which is still not traced.
