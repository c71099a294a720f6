# Removing each kind of flaky test

## Problem

CI refused 0.4.0 four times, each time for other tests. Mending the test that failed last had not helped, because the same few mistakes were in many tests.

## The kinds

| Kind | Remedy | Rejected |
|---|---|---|
| A test takes `healthy` for settled | `wait_until_settled`: each slot has its three leases and no outgoing one, they stay the same for 2 s, no server is on probation, and no copy or etcd member is being restored. It follows each boot, and precedes each test on a shared cluster. | Requiring `healthy` too: `test_last_working_daemon`, `test_restart_obstacles` and the modules with failing processes never are. Booting a new cluster after a timeout: it would hide leases that never settle. |
| A test inherits a cluster | A module's tests already ran on one worker, in order. Their fixtures now end after a failure, and between groups. | A new cluster for each test: 8 s instead of 3 s, and no test would meet a cluster with a history. |
| A stall of the machine's disk raises a true alarm | Clusters keep their files in `/dev/shm`, about 0.5 GB each. The simulator intercepts the same calls there, so disk faults and power losses are unchanged. The three filters for slow-disk alarms are gone. | All clusters in memory: `lab`, `cluster/storage`, the benchmarks, chaos and the promise check keep real syncs and `O_DIRECT`. |
| Unseeded | `random` and the workers' hashes are seeded. A bound socket reserves each loopback subnet, and no port is released before its use. | One subnet for each worker: two runs on one machine would collide, and so would a daemon that outlives its test. |
| Lost evidence | A failed boot and a fixture's final check keep their logs. The report has the conditions, alarms and events, and a unit test's has the stalls too. | |
| `lab` is skipped for lack of space | With `CI` set and enough cores, it fails. | |

The wait takes 3 s on a quiet cluster, and took 6 s once in 13 boots of unusual layouts. Between tests it took up to 7.5 s. It is not applied to `lab`, where it has not been tried.
Keys, request IDs, incarnations and the daemons' own timers stay random, as in production. So does the subnet of a simulated cluster without namespaces, which avoids every bound address.

## The tests

Trials ran on four pinned cores, while other clusters used the rest of the machine and its disk. Each count includes one full run of CI, in which no test of a real cluster failed.
That run took 40 minutes. Its cluster stage took 26, and 22 before these changes.

| Test | Cause | Fix | Failures in trials |
|---|---|---|---|
| `test_health.py`, lost quorum | An outgoing lease from its predecessor's rack was not paused, so the slot kept a writer. | The shared wait | 0 of 10, behind that predecessor |
| `test_fault_matrix.py`, `corrupt-disk-archiver-*` | It did not wait for the repair, and the scrub first reads earlier dumps. | It waits until the copies have their checksums. A storage node checks its newest 128 MiB as it starts, so that case needs no such wait. | 0 of 9 in a run and 0 of 2 in a dump, behind their predecessors |
| `promise_check/test_control_plane.py`, starved controllers | It needs a start from controllers that report `degraded`. | [The controllers do less, and the step was replaced.](bugs/starved-start-depends-on-the-machine.md) | 0 of 11 |
| `lab/test_feared_failures.py`, paused and isolated owner | [It counted every writer's rejections](bugs/stale-writes-after-a-disk-stall.md). | It already counted by lease. | 0 of 1 |
| `test_alarm_causes.py`, return of a rack | True alarms on too few cores | It already had four of its own. It is now in memory, and filters no alarm. | 0 of 5 |
| `test_hardware.py`, cabling | [A link check outlived its configuration](bugs/link-checks-across-generations.md). | That was already fixed. It now starts settled. | 0 of 2, in its module |
| `test_sim_commands.py`, cluster from a file | Not known. A slow sync or a slow disk probe would explain it. | It is in memory, and keeps its evidence. | 0 of 20 |
| `test_replica_clients.py`, followers leave | [A schedule was forwarded after 1 s](start-and-stop.md#the-forwarding-delay-is-025-s-again), so a standby saved a pause. | That was already fixed, with a simulation test. | 0 of 6 |
| `test_oversized_header_gets_a_response_that_names_the_limit` | A new release of uvicorn | CI [installs exact versions](cores-for-tests.md). | 0 of 1 |

## What went wrong

- **Memory exposed a test that the disk had been passing.** A console test met its bound only through the latency of a sync, and hid [a bug](bugs/failover-headroom-lost-with-controller.md).
- `test_audit` made hard links from the cluster to `tmp_path`, which is now another file system.
- A probation triples with each repeated fault, up to 300 s, so the wait's usual timeout of 60 s does not cover it.
