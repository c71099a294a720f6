# Staying stable when CPU time is short

## Problem

The first standby design recovered from a row's loss on `large` in none of three trials, took 89 to 111 s to promote standbys
among 1,080 separate servers, and lost data in chaos on `lab`. The controller's profile was flat, so the first guess was that it
needed many small speed-ups. That guess was mostly wrong. A line every 2 s with the controller's loop iterations, commit outcomes
and numbers of extents and leases showed four feedback loops, each of which turned a shortage of CPU time into more work.

| Loop | Evidence |
|---|---|
| A late owner started its standby, and a late node changed the copyset. Every change is one more extent. Reports are cumulative, and range operations were quadratic in their length. | On `large` without any fault, readout used 22 cores, a quarter of that in merging peer reports. The controller spent 59% in reports, most of it clipping gaps and extents. |
| Every iteration of the controller's loop applied every writer's report. An etcd request takes about ten iterations, so commits timed out, and were decided and sent again. | In chaos on `lab`: 5 to 9 timer wake-ups per second, and in one term no commit confirmed for 15 s. |
| Late reports counted as failures, and late syncs as slow disks, so the controller replaced live writers and nodesets. | `large` went from 12,000 leases to 26,900 without a fault. |
| Writers that shared a backlog reported to all their peers after every read. | One writer received 6 peer reports per second before an overload, and 75 in it. |

## Changes

Other jobs shared the machine, and each figure is one run. `quarter` is a quarter of `large` with `large`'s timers, and `half` is
half of `lab`; both ran on 12 cores.

| Change | Gain |
|---|---|
| The allowance for lateness doubles with false alarms (`model/jitter.py`). | Alone, in the simulation with 0.15 s of jitter: the standbys' share of batches fell from 17% to 0.2 and 0.8%. |
| Linear range operations; one report in flight; fewer pings and probes on idle connections; short slices; one decision per round of fences | Measured together. `half` in a dump: 7.5 cores against the release's 8.2, where `lab` had used 14.3 against 10.5. That includes cheaper small frames. |
| Reports are applied in slices, and commits time out after 6 s, not 2. | Together, in chaos on `lab`: the controller had not finished repairs 107 s after the last fault, and one slot lost data. Afterwards nothing was lost and no healthy slot moved. The later run also had 32 cores instead of 21. |
| The least allowance is 40% of the flush interval. Storage nodes on `large` commit 0.1 s apart, which exceeded 50 ms. | `quarter`, 15 s into a dump: about 3,500 committed extents instead of 15,000. |
| No live writer is evicted while a quarter of them report late, or before it has been sent its lease. Slow nodes in more than four racks are not avoided. | `quarter`, overloaded by a row's loss: 5,400 leases and one term, instead of 7,600 and four terms. Measured with the previous row. |
| A silent writer's failure starts at its last heartbeat. | Promotion no longer waits for the report's expiry, or starts again with a new term. Not measured alone. |
| `run stop` returns on the reports. | Before it, `half` stopped in 0.36 to 0.80 s, against the release's 0.14 to 0.19 s. |

Two of these were wrong at first. Real outages of 2 s counted as false alarms, so a dozen of them slowed a failover to 0.40 s; only
an answer within 1 s counts now. And the wait for an unsent lease was sampled only in the lease reconciler's passes, which are
seconds apart among 1,080 servers. That probably caused 63 healthy moves there. The time of sending is now recorded, and an
iteration sends 12 assignments instead of 4.

## Chaos on `lab`

Each trial has 100 faults, on 32 cores that other jobs also used. None lost data or moved a healthy slot, and all passed the audit.

| Commit | Peak unsaved age | Least headroom | Rack faults without a control plane | Other checks |
|---|---|---|---|---|
| About 564d1cb, with the debugging line | 6.1 s | 3.9 s | 16 | **Failed:** a controller grew by 72 MB, and two etcd members by 71 and 76 MB. The limit is 67. The logs had up to 18,000 extents. |
| ae6080c | 4.4 s | 0.6 s | 4 | **Failed:** status was still `at_risk` 3.12 s into a stall of all slots. The API counted a health report's age from its arrival, and now counts from its request. |
| ae6080c | 4.0 s | 4.3 s | 19 | Passed |

## What still stands in the way

- The controller's work is per slot: about 0.5 ms for each decision and commit. A row's loss needs several for a third of all
  slots, and the end of a dump one for each, while reports and heartbeats already take most of its core at 1,080 servers.
- `large` on one machine: `quarter` used 7 to 9 cores in a dump, and `large` has 26 for four times that. A readout process there has about four
  peers, and wakes 44 times a second in a dump and 61 to 74 times after a row's loss.
- Back-to-back runs leave commits and archiving behind them, so on `lab` a start slowed from 0.12 to 0.7 s within eight runs.

## What was not done

- Reports grouped by equal slots. Most slots of a process have equal ranges, so this could divide the controller's work by about
  five, but every per-slot table would need to split its groups.
- A longer progress interval on `lab`. It halves the reports, but breaks the 3 s bound on health.
- A flush interval of 1 s for `large`. It equals the stall timeout, so the configuration refuses it.
