# An overload persists on shared cores that are nearly full

**Open.** `tests/simulation/test_shared_cores.py` is expected to fail.

**Found by:** [`bench triggers` on `lab`](../triggered-capture.md#on-lab), where no cell controller answered 300 s after a rack had returned to a busy host.
[Starved repair](repair-starves-behind-backlog.md) explains the missing copies of another trial, but not that.

## Real clusters

Each row is one trial with the benchmark's triggers, in which the controller's rack fails for 16 s. All daemons share the cores. `lab` ran on a machine that ran nothing else, the others on a busy one. None was audited.

| Cluster | Cores: available, needed before | Variant | Result |
|---|---|---|---|
| `lab` | 22, 10 to 12 | Before and after the fix of repair | Both recovered. |
| | 16, 10 | Before it | **No recovery in 150 s.** Writers used 11 cores instead of 4.5, and the cell controller got 0.2. It reached term 10, and a writer reported an unsaved age of 11.9 s. |
| | 16, 10 | After it | Healthy about 90 s after the fault, and degraded once more for a moment. A writer reported 10.1 s. One pair does not show that the fix is why. |
| 600 slots on 16 servers | 8, 6 to 7 | After it, with and without live trigger counts | Both were saturated for about 70 s, and relapsed. Writers reported up to 3.8 and 19 s. |
| 200 slots on 40 servers, held to 3 cores for 25 s after the return | 6, 4 | After it | **No recovery in 75 s.** Writers used 3.1 cores instead of 1.6, and the controller got 0.1. It reached term 13. Writers recorded losses. |
| | | Also with the controllers at niceness -15 | **No recovery in 80 s.** |

A late writer costs twice as much as a steady one, and its profile is flat: a quarter is planning, and a sixth each progress reports and received frames. The controller then gets too little time to
apply reports or to retire leases, and each new term starts with all slots again. Which of these sustains the others is not established.

## On virtual time

The test gives 36 processes a fixed cost per callback and a common pool of cores. It holds them to a tenth of their need for 20 s. With only six writers, no setting persisted.

| Share of the cores that is needed before | Variant | Saturated after the shortage for | New leases, beside 300 |
|---|---|---|---|
| 60% | | 5 s | 388 |
| 70% | | 10 to 15 s | 658 |
| 80% | | **Over 45 s** | 1,660 |
| 80% | No auxiliary writer is started | Over 30 s | 1,352 |
| 80% | No nodeset is replaced for a local disk | Over 30 s | 1,348 |
| 80% | **No nodeset is replaced for a better one** | 15 s, which is the backlog | 9 |
| 80% | No shortage | Never | |

So there, one loop is the replacement of nodesets: each renews the leases of all of a process's slots, and their fences and assignments keep the cores busy. [`large`](../large-cluster.md#at-commit-68346c57) suggested the same loop.
The storage nodes' latency classes and silences change several times a second, so the best nodeset does too. The variant is no fix, because it would keep dead nodes too.

## Deferring replacements

Commit a22e0c81 breaks that loop in 47 lines, **but neither the test nor `lab` recovers with it.** An overload starts when the controller was starved or stalled while most slots are stalled or behind, and ends 10 s
after they have caught up. Meanwhile a nodeset with a working, writable copyset is replaced only once it has been inferior for 10 s. All other simulation tests pass with it. No cluster test was run.

Each cell has the time for which the cores stayed saturated, in steps of 5 s, and the new leases until the run's end. The cores were 80% used before the shortage.

| Variant | `SEED_OFFSET` 0 | 1 | 2 |
|---|---|---|---|
| No deferral | Over 30 s, 2,548 | Over 30 s, 801 | Over 30 s, 1,005 |
| Deferral while most slots are behind, except without a copyset of normal latency | Over 30 s, 733 | Over 30 s, 802 | |
| The same, starting only when reports wait in the controller's queue | Over 30 s, 703 | Over 30 s, 801 | Over 30 s, 1,005 |
| **a22e0c81**; a deferral of 20 s gives the same | 20 s, 1 | 25 s, 8 | Over 45 s, 19 |
| No nodeset is ever replaced for a better one | 20 s, 1 | Over 45 s, 8 | Over 45 s, 19 |
| No deferral, and the script closes the idle connections after 10 s | Over 35 s, 2,350 | 25 s, 676 | Over 35 s, 1,301 |
| a22e0c81, and the script closes them | 15 s, 0 | 15 s, 7 | 10 s, 16 |

| Share of the cores, offset 0 | No deferral | a22e0c81 | Also with the connections closed |
|---|---|---|---|
| 60% | 5 s, 1,365 | 5 s, 1 | |
| 70% | 15 s, 819 | 5 s, 5 | |
| 85% | Over 30 s, 2,256 | Over 45 s, 324 | 15 s, 324 |

The first deferrals failed for three reasons. Nodes become slow one after another, so the exception replaced 9 or 10 nodesets within a second. Latencies stay high after the slots have caught up,
so an overload that ended at once was followed by replacements and a relapse. And reports did not wait in two of three runs. `Visibility.is_overloaded` never held, because it needs recurring stalls.

**The test's second cause is idle connections.** At offset 2 the shortage opened 224 to proxies, 142 between lease keepers and 90 to witnesses, and `PeerPool` never closes one. Their timers and pings raise a steady
cluster's cost from 80% to 90% of the cores at offset 0. That is mostly the model's flat 1 ms per callback. Closing them was not built: it would probably pass the test, and leave the real loss without one.

**On `lab`,** the controller was to lose its rack as above, on 16 cores. Both versions ran at the same time, on the halves of a machine that ran nothing else. A bug in the script lost three of six trials, and in two
of the others it chose a controller's rack without knowing which was active. None was audited.

| Version | 85 s after the rack's return | Leases granted before the present owners', of 600 slots |
|---|---|---|
| 58d16c7e | Not recovered; the cell was unavailable in most samples | 4,669 |
| 58d16c7e | The same | 907 |
| a22e0c81 | **The same.** The controllers entered an overload 14 times, and deferred 34 times. It was already degraded before the fault. | 714 |

One renewal of every slot's three leases would count 1,800. So twice, the overload lasted although most owners still had their first lease.

## Wrong guesses

- **That the live trigger counts cause it.** They are expensive: on 600 slots, storage used 1.2 to 1.8 cores with them and 0.9 without, and the API servers 0.4 to 0.7 against 0.2. But the overload lasted as long without them.
  Commit e5692911, which paces them, was not adopted or measured. By the code, each API server still reads every chunk once, however seldom it refreshes, and the counts could be minutes old without saying so.
- **That the controller only needs a higher priority.** See the trial at niceness -15.
- **That the replacement of nodesets is the only loop.** It seemed so for one seed. It is not needed for the overload of `lab`.

## Next

Measure the late writers of `lab`: how many standbys and auxiliary writers save, and how many `PeerReport` messages replace heartbeats. A writer sends a complete round of reports at each flush while any of its slots
has a second writer that saves (`_summarize_slots`). On virtual time, with a22e0c81, the shortage was followed by 103 such helpers and four times as many reports. Whether that sustains the real overload is unknown.
