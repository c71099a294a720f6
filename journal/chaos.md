# Chaos on real processes

## Problem

The fault matrix injects one fault at a time, and the seeded simulation has no real etcd and no CPU cost. Neither shows
what overlapping faults do to real processes. A random schedule is useful only if every loss is a failure, so it has to
know what the design tolerates.

## Decisions

- **Recovery is observed, not timed.** A restarted etcd member is a learner for an unknown time, so a fixed delay is either
  unsafe or slow. A node counts as unavailable until the API shows it back.
- **The audit decides when a repair has finished.** Status cannot, because a flipped byte is unknown until something
  reads it, and a rolled-back snapshot can bring one back.
- **Kinds come from permutations**, so a short trial has them all. Alerts first came only from the racing clients; seeds 8
  and 9 had no dump, so the schedule now sends some.
- **Three status clients, not 50.** With 50 threads in the benchmark's process, seeds 3 and 4 took 3 to 4 s per fault.
  With three, and a less strict test of an observation's age, it is about 1 s.

## Every run

One machine with 32 cores and one disk ran these beside other clusters and test suites. Load is the highest one-minute
load average, and sync is the slowest probe `fdatasync`, during the faults. Numbers in parentheses refer to the findings.

Before the last fix (6):

| Profile | Seed | Faults | Load | Sync (s) | Peak unsaved age (s) | Least headroom (s) | Result |
|---|---|---|---|---|---|---|---|
| `small` | 1 | 20 | 63 | - | 9.1 | 0.8 | **loss**: 0.8 s of one slot (1) |
| `small` | 2 | 20 | 63 | - | 7.3 | 2.7 | passed |
| `small` | 3 | 50 | 159 | - | 4.3 | 3.9 | passed |
| `small` | 4 | 50 | 345 | - | 6.4 | 3.6 | passed |
| `small` | 5 | 60 | 195 | 0.14 | 7.0 | 2.9 | passed |
| `small` | 6 | 60 | 195 | 0.17 | 3.1 | 4.9 | passed |
| `small` | 7 | 100 | 175 | 0.17 | 5.3 | 4.3 | passed |
| `small` | 8 | 100 | 174 | 0.07 | 4.6 | 5.4 | passed |
| `small` | 9 | 100 | 155 | 0.56 | 6.0 | 3.9 | passed |
| `small` | 10 | 100 | 166 | 0.68 | 4.6 | 5.0 | passed |
| `small` | 12 | 100 | 151 | 0.31 | 3.5 | 3.1 | passed |
| `lab` | 101 | 50 | 142 | 0.23 | 12.7 | -2.8 | **failed**: age (2), audit (5), growth (8) |
| `small` | 11 | 100 | 151 | 0.29 | 6.2 | 3.2 | passed |
| `small` | 13 | 100 | 128 | 0.07 | 2.5 | 4.9 | passed |
| `small` | 14 | 100 | 128 | 0.08 | 4.8 | 4.9 | **loss**: 20 ms of each slot (4) |
| `lab` | 102 | 50 | 149 | 0.53 | 47.0 | -37.0 | **loss**: 26 slot-seconds (6) |
| `small` | 15 | 100 | 149 | 0.48 | 3.1 | 3.2 | passed |
| `small` | 16 | 100 | 158 | 0.33 | 4.8 | 3.6 | passed |
| `small` | 20 | 600 | 417 | 0.87 | 67.8 | -58.7 | **loss**: 88 slot-seconds (7) |

With all the fixes to the system:

| Profile | Seed | Faults | Load | Sync (s) | Peak unsaved age (s) | Least headroom (s) | Result |
|---|---|---|---|---|---|---|---|
| `small` | 21 | 100 | 298 | 0.67 | 4.7 | 3.7 | passed |
| `lab` | 103 | 50 | 227 | 1.41 | 19.3 | -9.3 | **loss**: 229 slot-seconds (7) |
| `small` | 23 | 100 | 227 | 1.34 | 4.8 | 4.6 | passed |
| `lab` | 104 | 50 | 95 | 0.62 | 5.1 | -0.0 | passed |
| `small` | 22 | 100 | 144 | 0.35 | 2.8 | 3.6 | passed |
| `small` | 24 | 100 | 77 | 0.14 | 7.6 | 2.4 | passed |
| `small` | 25 | 300 | 896 | 0.15 | 7.3 | 2.7 | passed |
| `lab` | 105 | 50 | 44 | 0.54 | 4.7 | 3.1 | passed |
| `lab` | 106 | 50 | 66 | 0.45 | 4.9 | 2.3 | **failed**: growth check only (8) |

The 25-fault cluster test ran twice on this code. The first time, the load reached 252 and it **failed** with an unsaved age of
40 s and no loss, with the symptoms of findings 7 and 9. The second time, with far less CPU pressure, it passed.

So with all fixes, 850 faults, 150 of them on `lab`, broke no promise and lost nothing. One `lab` run of 50 faults lost data,
and one test run broke the 10 s bound. The goal of no failure is not met on an overloaded machine.

## Findings

1. **Livelock while every disk is slow.** In seed 1, seven of eight storage nodes reported slow syncs. Writers replaced
   replicas after a fixed timeout, which discards the acknowledgements in flight, and the controller evicted owners before a
   takeover's syncs could finish. In simulation, with commits of 1 s on average for 14 s and one owner killed, over 12 seeds:

   | Change | Seeds with a loss | Peak unsaved age of the others (s) |
   |---|---|---|
   | None | 5 | 9.3 to 13.1 |
   | The append timeout follows the median node's latency | 5 | 8.8 to 11.4 |
   | No eviction within ten typical syncs | 6 | 9.5 to 14.5 |
   | Both | 1 | 5.1 to 7.8 |

   Neither helps alone, and at this latency one seed still loses data. An owner's wait for etcd no longer counts as lag
   either. A wrong guess: that seed 1's gap was a mislabelled `frontend_down`.
2. **Stalls of 6 s after a rack with an etcd member failed** (seeds 4, 5, 9 and 11). In some, grants were committed while
   reads hung, which matches etcd 3.4 dropping a read-index request after an election. Logs exist only for
   seeds 9 and 11. Reads now go through the Raft log.
3. **Slots moved to a server that had just lagged** (seed 8, 4.6 s). After many faults every server is on probation, and the
   emptiest one is the broken one. Suspected servers now rank below those on probation.
4. **A retried alert made its own dump `incomplete`.** Two copies of one request were accepted a grid interval apart and
   recorded in reverse order, so the dump was extended backwards over a `not_requested` record. An alert without a trigger
   time now takes the acceptance of the alert that overtook it. The case remains if the earlier copy reached only the agents.
5. **The audit rejected a valid chain.** An owner that inherits a spool links it with a bridge of its own, higher epoch. The
   audit now accepts that order only if the bridge holds nothing but gap records and fragments older than the spool.
6. **Controllers replaced each other for 46 s**, through 26 terms, while etcd needed 1 to 4 s per command. Four
   mechanisms turned slowness into more load: a controller resigned after one probe of 1 s; standbys never backed off; each
   retried segment change was queued again; and any late request made its client probe every member at 15 ms intervals. All
   four were changed together, so their separate gains are not known.
7. **Open: a starved control plane misses the 10 s bound.** In seed 103, each active controller in turn fell silent for longer
   than the failure timeout, and one was replaced before the first fault. A lost rack's slots were granted after 10 s. In
   seed 20, which predates fix 6, the two remaining etcd voters answered only sporadically for 70 s. CPU shortage is inferred
   from the load, not proven: a busy controller or etcd member used half a core or more when it could get it, and a fair share at
   load 226 is a seventh. Finding 9 may have started the outage in seed 20. Every loss had its gap record, and the audit passed.
8. **The first growth limits were wrong for `lab`.** They were 64 MiB and 32 files. Storage nodes grew by up to 100 MiB and 46
   files, and an API server by 109 files. Pools keep one connection per peer and the allocator keeps freed buffers, both by
   design, so the limits now include one file per server and one node's share of the rings. Seed 106 then failed because
   the baseline was a minimum: a controller had 329 to 336 files in ten samples and 73 in one. The check now uses medians of at
   least three samples, and all 13 runs whose samples were kept pass it.
9. **A member that rejoins can stall etcd.** After a silent outage, the supervisor removes its old member. A
   goroutine dump shows a surviving member's apply loop waiting in `streamWriter.stop`, while that writer is blocked on a
   socket write. In seed 24 the store did not answer for about 6.6 s. A script reproduced a stall of over 2.5 s in one of nine
   outages. A failure during such a stall can cost a dump's look-back. The supervisor now waits, for up to 15 s, until no
   surviving member has a peer connection that is retransmitting. At first, a survivor whose report timed out counted as having
   none. A console test on a loaded machine then saw a stall of about 6 s during a rejoin; that this caused it is likely, but not proven.
   A missing report now counts as a stalled connection, within the same 15 s.

An owner that sends heartbeats but cannot reach storage was replaced only after 4.6 s (seed 14). That meets the
bound, but a dump's look-back has only 5 s. Each new pair of replicas made the owner look healthy until it timed out, which
restarted the lag timer. It now reports `storage_unreachable` from its second change without progress.

## Memory and open files

Seed 20 had 600 faults, 38 runs and 43 dumps in 636 s. These are the minima over each eighth of it, for daemons that were
never restarted.

| Daemon | Resident MiB | Open files |
|---|---|---|
| agent | 42 42 42 42 42 42 42 42 | 27 29 30 30 30 30 29 30 |
| readout (the largest) | 42 43 43 43 69 69 69 69 | 23 24 26 26 26 26 25 28 |
| storage | 44 50 50 50 58 59 61 61 | 22 27 25 27 30 30 30 33 |
| archiver | 66 91 93 94 102 102 102 103 | 17 20 22 18 21 18 18 25 |
| controller | 57 61 63 64 67 67 68 71 | 55 39 42 64 65 63 44 63 |
| api | 94 97 99 100 104 105 107 109 | 37 48 43 49 48 49 45 45 |
| etcd | 72 107 148 149 171 173 174 182 | 54 49 52 54 51 72 61 55 |

Open files level off. The step in the middle is at about the time of the backlog of finding 7. The controller and the API
server still gain about 1.3 MiB a minute, and etcd more. Ten minutes cannot tell history from a slow leak; that needs a trial
of hours.

## On machines of their own

At commit d9241cf, five runs of 100 faults on `small` (seeds 906 to 909 and 9010), each alone on an 8-core machine, passed
and lost nothing. Their peak unsaved ages were 2.6, 2.6, 3.4, 2.0 and 1.9 s. `lab` was not repeated.

The wait before a member's removal gave no stall over 0.4 s in seven outages, which does not prove a fix for a fault seen
in one of nine. In one demo on 2 cores, an owner that was paused just after an etcd server's return was still replaced
only after 4 s. The cause was not examined.

## `lab`, alone on its machine

Trials of 100 faults on 32 cores. The host's other tenants took up to 10% of the CPU time in the last eight, and were not
measured in the first two. A sampling profiler ran inside the controllers. No trial is left out.

| Commit | Seed | Sync (s) | Peak unsaved age (s) | Least headroom (s) | Result |
|---|---|---|---|---|---|
| 3c0aa1e | 1245784408 | 2.6 | 32.1 | -27.2 | **loss**: 480 slot-seconds; etcd grew 86 MiB |
| 3c0aa1e | 2707062895 | 1.0 | 19.6 | -9.7 | **loss**: 99 slot-seconds; etcd grew 87 MiB |
| a081421 | 923423128 | 0.9 | 8.2 | 1.8 | passed |
| a081421 | 1839921889 | 1.7 | 7.7 | 1.2 | **loss**: 7 slot-seconds of a look-back |
| a081421 | 1051275880 | 1.4 | 8.9 | 0.8 | no loss; **etcd grew 90 MiB** |
| a081421 | 4236104675 | 1.4 | 6.5 | 1.7 | passed |
| 7463b5d | 2244074086 | 1.5 | 5.5 | 3.8 | no loss; **a storage node grew 104 MiB** |
| 7463b5d | 515705913 | 0.7 | 3.8 | 1.7 | passed |
| 7463b5d | 2587012831 | 0.7 | 6.9 | 3.1 | no loss; **etcd grew 65 MiB** |
| 27f3987 | 2800066612 | 0.6 | 5.3 | 0.9 | no loss; **etcd grew 76 MiB** |
| a996ec1, without the profiler | 4078972089 | 0.9 | 4.7 | 3.7 | passed; etcd grew 40 MiB |

- The first two losses came from a controller that its own queries saturated (`controller-load.md`, fixed in a081421).
- The third came from a rack that could send but not receive (`rack-timeout.md`, fixed in 7463b5d).
- The storage node was probably too busy with repair ever to return freed buffers. A busy process now does so every 12 s.
- etcd keeps between 5,000 and 10,000 Raft entries in memory, and a trial writes about 4,000 large ones, so it is still
  filling when the trial ends. That is an inference, not a heap profile. Making Go return freed pages (`madvdontneed`, in
  7463b5d) did not bring it under the limit of 64 MiB. `etcd-memory.md` has the measured cause and the fix.

## Long trials on `small`

Each ran alone on an 8-core machine.

| Commit | Trials | Faults each | Result |
|---|---|---|---|
| 1cdda48 | 1 | 1,300 | **Stopped** after about 1,000: a new controller refused a query as unsupported while it checked the store. Callers now retry. |
| bad9bef | 12 | 300 | Passed; peak ages 3.0 to 6.1 s |
| 3c0aa1e | 1 | 900 | Passed; 3.4 s |
| a081421 | 3 | 1,300 | **No verdict**: a wiped archiver had not copied its files back within 65 s. The next row ran with that wait raised to 200 s. That loosened the check after a failure, so it is 65 s again. |
| 27f3987 | 3 | 1,000 | Two passed; 5.3 and 5.0 s. **No verdict** for the third: its archivers filled, because a trial releases no files. |
| a996ec1 | 2 | 1,000 | Both passed with the 65 s wait; 4.2 and 4.2 s. No daemon grew by more than 27 MiB or 10 open files. Seeds 771748717 and 3015888618. |

Growth in the two passing trials of 27f3987, of 17 minutes each, in MiB: agents and readout processes 0, archivers up to 1, storage 2 and 5,
the API 7 and 8, the controller 7 and 13, etcd 47 and 52. Open files grew by at most 4.

The first trial's log also showed the archive's alarms clearing and returning at each change of controller, which discarded
their acknowledgements. A new controller now keeps them until it has assessed the archive.

## The last trial on `lab` with standbys

Its logs were not kept. Each mechanism below has a test, but none is proven to be the cause in that trial.

| Symptom | Mechanism | Change |
|---|---|---|
| A controller's open files rose from 28 to 289. | Every daemon redials a replaced controller. A connection that changes during the scan seems to have no peer. | A file counts from its second scan. |
| An agent's rose from 26 to 230. | The first server of a site to return got the replicas of all the others, 60 on `lab`. | Lost replicas wait 2 s if every eligible server has just returned. |
| `ring_overrun` during a front-end's outage | A peer's overrun replaced the cause, and new writers never learned it. | Causes take precedence, and assignments carry uncommitted losses. |
| 87 healthy moves | [Storage nodes that only their heartbeats reach](unusable-storage-nodes.md) | The nodeset is replaced first. |

`noise` changes controllers 4 to 8 times in 2 minutes. A tenth to a sixth of its 100 stalls hit the active controller, and half of
those exceed the failure timeout, which predicts 5 to 8. A timeout above 2 s would avoid them, but would delay commands and status after
every real failure, so it is unchanged.

After these changes, 15 of 16 finished trials of 100 faults passed on `small`, with peak unsaved ages of 2.0 to 4.6 s. In the other,
etcd never regained its quorum: one voter's log was corrupt, and a learner without a log answered `/members` with null, which the
damaged voter took for no answer. It now counts as an empty list, and the voter recovers from a member that has caught up. With real
members, truncating a learner's log to its header reproduced the failure, and showed that this was not enough: etcd itself asks the
learner for the members, and exits. A member whose log has no entries now starts empty.

## 1,700 faults on `small` at commit 0ba9ad5

Five trials of 340 faults ran, each alone on a machine of 8 cores. All passed the audit, with no unexpected loss and no healthy move. Of the
faults, 178 hit a rack during a control plane outage.

| Seed | Peak unsaved age (s) | Least headroom (s) |
|---|---|---|
| 4268610985 | 2.3 | 4.6 |
| 544013235 | 4.3 | 3.3 |
| 3510449336 | 2.4 | 4.0 |
| 4069376079 | 3.2 | 3.0 |
| 659978989 | 3.1 | 4.2 |
