# The control plane's idle cost, and the boot of a small cluster

## Problem

An idle `lab` used 3.3 cores, and about half of that was neither writers nor storage. All figures here are millicores on a busy machine, from one sample of 6 to 8 s each, on a cluster with the
control plane and the 600 slots of `lab` but fewer servers: 30 before, and 24 with a flush interval of 0.25 s after. That does not affect the first three rows, but flatters the last three.
Differences under 10% are noise.

| Kind | Before | After | What the profile showed |
|---|---|---|---|
| etcd, 5 members | 447 | 277 to 303 | 14 processes sent 116 probes a second, and two controllers 8 linearizable reads. |
| Its 5 supervisors | 126 | 87 | Probes: about 2 ms each, in the Python HTTP/2 stack |
| API servers | 105 | 57 to 64 | The same |
| Run controllers | 179 | 129 to 139 | Probes 17%, heartbeats 17% |
| Cell controllers | 338 | 259 | Reports 45% with their decoding, summaries 9%, heartbeats 7% |
| One agent | 2.7 | 1.9 | 11 wake-ups a second, now 7.6. Nothing else shows. |

On `lab` itself the gain is smaller. These are medians of three alternating trials on an otherwise idle machine, with no run, at commits b34ce95f and 21c2ec3b:

| | etcd | Supervisors and other helpers | API servers | Run controllers | Cell controllers | Agents | Those together | Whole cluster |
|---|---|---|---|---|---|---|---|---|
| 0.3.1 | 338 | 83 | 86 | 191 | 427 | 235 | 1,360 | 3,310 |
| b34ce95f | 266 | 66 | 65 | 166 | 403 | 194 | 1,160 | 2,932 |

That is 85% of the release for these kinds, and 89% for the cluster, against a target of 55%. In a run the cluster uses 7,985 against 8,911, and in a dump with a rack loss and 100 polling clients 16,682 against 16,671.

## Changes

- **Probes of etcd** explain the first three rows, and part of the controllers'. The leader is probed every 0.5 s instead of 0.25 s. Other members were probed every 0.8 s, because only their answers show that a leader is silent.
  Now a late probe of the leader requests those answers, so they need probes only for health (1.5 s, in run controllers and supervisors) or to keep a connection open (5 s).
  An `apply` that changes the members probes them first. The check of the term runs every 0.5 s.
- **Agents** had two polls that act only without a controller, and now wait for the connection to close. The check of replicas' endpoint files backs off to a minute.
- **`aiohttp`** is imported at the first webhook: 0.1 s less for each of the nine controllers and API servers of `small`.

## Not adopted

| Option | Figure | Why not |
|---|---|---|
| `GOMAXPROCS=1` for etcd | 168 to 110 on `small` | One busy goroutine would delay heartbeats. |
| `GOMAXPROCS=2`, `GOGC=100` | 169, 153 | Noise |
| Rarer heartbeats of agents | Not measured | The time until replicas move is three of them. |
| Fewer shared reads of etcd for `status` | 50 pollers cost etcd 0.7 cores on `lab`. | A least interval of 50 ms would save about half, and use half of the target of 0.1 s. |
| Importing the API server and controllers once, in the simulator's supervisor | Estimated 2.7 of the 10 CPU-seconds of booting `small` | The import would move from four cores to one, so the boot of 4 s would gain under 0.5 s. It would also hide the import from every test of a restart. |

Booting `small` takes 10 CPU-seconds: API servers 2.6 to 3.0, controllers 2.6, etcd and its supervisors 2.2, agents 0.9, writers 0.8. An API server's import is FastAPI and its routes (0.5 s) and NumPy (0.14 s), which reads need.

## What is left

The active cell controller is the largest single process: 0.31 cores idle and 0.38 to 0.41 in a run on `lab`, at 440 reports a second. A report costs about 0.6 ms, of which over half is the socket, the MAC, decoding and the reply.
[Steady writers](steady-reports.md) have since come to report less often.
