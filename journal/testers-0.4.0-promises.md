# The independent promise check of release 0.4.0

A tester who wrote none of the product read the brief, the guarantees and the known issues, and then recorded clients while nodes failed. Every cluster was
made of separate processes on 4 cores of a busy machine, except the one of `lab`. Most kept their files on tmpfs.

**No fault within the design lost a tick on `small`, or on five or six racks.** Two wrong statements were found, and both are fixed. `lab` has its first verdict, and it is
[a failure](promise-check-backfill.md#the-first-verdict-on-lab).

## Method

| Name | Faults |
|---|---|
| `basic`, `compound`, `outages` | The steps of `tests/promise_check`, with new seeds and up to four times the raw rate. One slot carries ten times the others' rate, in bursts. |
| Local | Two slots of 14 MB/s, which use the local copy. In a dump, the disk of the owner's server is slow, limited in rate, full, failing, paused, starved, wiped, rolled back or killed. Up to 2.5 s later its writer, node or server may fail too. |
| Racks | For 70 to 170 s, racks fail at random for up to 20 s: power, kills of some or all daemons, pauses, cuts in one or both directions, slow disks, and in the last three trials packet loss, slow links, CPU limits, full disks and a wipe. Two of five or six racks, or one of four, fail at once, and a rack counts as failed for 2 to 5 s after its return. Alerts arrive every 8 to 25 s. |

Local and Racks are scripts outside the repository. They use the promise check's clients and checks, and add the audit and the age of every first save from the traces. Each ran with outages of etcd
alone, of the controllers alone or of both. In a flapping outage, these start and end at random.

## Trials

Every trial that left a record is listed. One more of Local ended in its export through a defect of the tester's script.

| Faults | Cluster, outage | Commit, seed | Faults | Requests | Run commands | Result |
|---|---|---|---|---|---|---|
| `basic`, steps 1 to 9 | `small` | 30c7f9e2, 74011 | 14 | 9,121 | 198 | **Failed:** one `verify` found etcd unavailable for 7 s, 45 s after the last fault. Other clusters were stalling the shared disk, which is the likely cause. Nothing was lost. |
| `basic`, 10 later steps, with triggers | `small` | b6b38958, 74031 | 11 | 12,242 | 125 | **Failed** through defect 2 of the check. The same record passes the corrected check. |
| `compound`, steps 1 to 8 | `small` | 94f7e016, 74041 | 22 | 17,075 | 320 | Passed |
| `compound`, steps 9 to 16 | `small` | 94f7e016, 74042 | 23 | 12,492 | 265 | Passed |
| `outages` | `small` | 94f7e016, 74043 | 9 | 8,338 | 10 | Passed, with the documented reasons in 73 outages of a slot |
| `basic`, steps 15 to 21 | `lab` | 30c7f9e2, 74021 | 7 | 10,113 | 119 | **[Failed](promise-check-backfill.md#the-first-verdict-on-lab)** |
| Local | `small`; etcd, controllers, both | b6b38958, 8102 | 25 | 10,687 | 121 | Passed |
| Local | `small`; controllers, etcd, none | b6b38958, 8103 | 24 | 10,374 | 187 | Passed |
| Racks | Five racks; both, etcd | b6b38958, 8201 | 33 | 6,054 | 48 | **Failed:** finding 1 |
| Racks | Five racks; flapping | b6b38958, 8202 | 49 | 6,507 | 59 | **Failed:** finding 1 |
| Racks | Six racks; controllers, both | b6b38958, 8203 | 67 | 8,147 | 68 | **Failed:** finding 1 |
| Racks, two slots of 12 MB/s | `small`; both, flapping | b6b38958, 8204 | 30 | 11,489 | 92 | Passed |
| Racks, two slots of 12 MB/s | Five racks; both, controllers | 94f7e016, 8205 | 26 | 12,340 | 77 | Passed. Its alarms showed finding 2. |
| Racks | Five racks; etcd | 94f7e016, 8206 | 21 | 14,919 | 231 | The checks passed, but the second half did not run: `tolerated_rack_loss_count` stayed 1, and the script omitted the documented `rebalance`. |
| Racks, one run throughout | Five racks; controllers, flapping | 94f7e016, 8207 | 46 | 9,483 | 2 | Passed |

That is 407 faults and 159,381 requests. In Local and Racks, the audit was clean each time, run data was at most 4.1 s old when it was first saved, and dump data 7.0 s, which includes the look-back's 5 s.

## Promises

| Promise | How it was checked | Verdict |
|---|---|---|
| P1: saved means durable; each tick is stored once or is a gap | Exports, followers, `get gaps`, `verify` and the audit agree. Nothing that was shown as saved is lost later, a blackout included. | Holds. On `lab`, see defect 1. |
| P2: one writer per epoch, and stale epochs are rejected | One PID per epoch, epochs along each log, and the audit's `stale_write` | Holds |
| P3: runs are linearizable | Eight racing operators, with repeated requests | Holds |
| P4: order, no overlap, exact gaps | Every log tiles its run or dump. | Holds |
| P5: a slot resumes within 10 s; without capacity, `degraded` and no new run | Polls and traces after each fault; `exhaust_capacity` | Holds on 24 slots. On `lab`, once 10.9 s after a front-end's fault. |
| P6: no short dump and no torn run | Alerts' windows, deferred stops and boundaries | Holds. On `lab`, that fault cost 13 slots up to 0.2 s of a dump. |
| One process, server, rack or disk costs no data, with or without a control plane | `basic`, `compound`, Local | Holds |
| A writer leaves a slow, full or failed local disk like any other | Local | Holds |
| Two racks of five or more, and any restarts, cost no data without a control plane | Racks | Holds, for outages of up to about 100 s |
| A start or resume survives an outage just after it | `basic` | Holds, also on `lab` |
| An alert gets all that the rings hold, without a control plane too | The backfill steps, Racks | Holds |
| Losses beyond the design have the documented reason, health and alarms | `outages` | Holds |
| A lost archive copy is restored | `wipe_archiver_disk` | Holds |
| Each accepted trigger has one record, and each refusal is dead time | `--triggers`: 1,292 accepted | Holds |
| No overrun or loss is shown that did not happen | Status, and in the last three trials alarms and runs' reports | Broken twice, and fixed |

**Not checked here:** the real rates, the 100 s dump (dumps lasted 8 to 15 s), several cells, etcd's members, rollback and restore, retention and release, declared processes, alert feeds,
security, the console, installation and upgrades. The clients give up after 120 s, so no outage was longer.

## Findings

### 1. Status showed an overrun that had not happened

When the control plane returned after writers had restarted in its outage, `min_ring_headroom_s` was -55 to -86 for about half a second. The `failover` event kept that figure, and once the critical
alarm `slots_not_saving` said that six slots "have overrun their ring". The shortest trigger is on `six-racks`: cut etcd, kill all writers, and restore etcd after 16 s. It showed in 2 of 2 trials, and in none
without restarts.

Nobody reports a killed writer's last saves, so they are a hole until the fence. A resumed writer learns them from storage, but the writers of the next leases do not, and count their lag from the hole.

| Cause | Fix |
|---|---|
| The controller recognised such a report as overstated, but its confirmation of the previous report stayed valid for 1 s, and covered the new figure. | A figure is shown only if the confirmed age can have grown to it. |
| The controller ignored the hole only for reports of the resumed writer. So its own measurement confirmed the next writer's. | It ignores the hole while the resumed lease is outgoing or retired. |

The first guess was that slow fences were the trigger. Delaying them by 2 s showed nothing in the simulation with paused controllers: the controller must hear a resumed writer first. The first fix omitted outgoing leases,
which one of the test's four cases showed. With the fix, the script passed 2 of 2 trials. Such an event now says that its headroom is unknown.

**Test:** `test_replacement_of_resumed_leases_shows_no_overrun` in `tests/simulation/test_unknown_state.py`. Three of its four cases fail without the fix.

### 2. An isolated controller said that data was lost

A controller heard only its own server's writer, which was a standby without capacity. For 79 s the alarm `slots_no_capacity` said "so their data is lost", and nothing was. It was seen once on separate processes. A shorter script did
not reproduce it in two trials, but the simulation does.

A power loss of most servers looks the same to that controller, and needs the alarm. So the alarm stays, and says "may be lost" while the controller cannot judge the others' silence. In the simulation, the certain
wording also appeared briefly when etcd returned after all writers had restarted. That case has [another cause](bugs/outdated-shortage-after-an-etcd-outage.md).

**Test:** `test_isolated_controller_does_not_call_the_data_of_working_writers_lost` in `tests/simulation/test_control_plane_history.py`.

## Defects of the check

| | Defect | Change |
|---|---|---|
| 1 | Every tick before a slot's saved tick counted as saved unless it was a listed loss. But the API allows `pending` holes down to the final tick. | A hole that `get gaps` listed as `pending`, and that ended before the saved tick, may become a loss. |
| 2 | With `--triggers`, a loss in a trigger stream was compared with a run's export, which has no such stream. | Those gaps count in the run's `lost_ticks`, and are left out of the comparison with the files. |
| 3 | A `verify` that ended with an error crashed the report. | It is a violation. |
| 4 | A failed step left all promises unchecked. | It is a violation. Its faults are ended, and the check goes on. |

The first two accept records that were rejected before, so they need a review by someone else.

## Reproductions of earlier bugs

Only 12 of the 111 scripts got cores before the source was frozen, at b6b38958. Ten held: five of `stress` and five of `core`.

| Script | Result | At fault |
|---|---|---|
| `stress/held_alerts_overload_writers` | Lost 9.8 s on each slot | Probably neither the product nor the script. Another program used up the machine's memory in that trial, and a cluster on other cores lost 2.4 s on 23 slots at the same time. |
| `stress/learner_blocks_etcd_quorum` | No verdict: the member was no learner when the second server lost power. | The script did not reach its precondition. |

## Not repeated after the last fixes

The trials above and the reproductions were not repeated on the release's source, for lack of cores. The latest commit that they ran on is 94f7e016, which precedes the refill of a restarted storage node.
Only `lab` was checked later, at ed95369c.

## A later check of the release's source

Another tester, who wrote none of the product, ran two trials at 304bd79e. Each had `small`, 4 cores and tmpfs. There was time for no repeat.

| Faults | Seed | Faults injected | Result |
|---|---|---|---|
| 11 steps of the promise check, at twice the raw rate, with front-end faults and control plane outages. `cut_all_power` did not fit. | 91817 | 26 | Passed, with 16,683 requests and 219 run commands. The only losses were `frontend_down` and `no_capacity`, in faults that exceed the design. |
| Refill, with two slots of 3 MB/s | 91818 | 10 | **Failed:** saved ticks of a dump became unreadable. |

### Saved ticks were unreadable after refills

The script cut the surface link, sent an alert, and cut etcd and the controllers 7 s later. Six of the eight storage disks then returned empty or old, at least 14 s apart, while more alerts arrived.
One node was killed 5 s after its rollback, and one writer 2 s after another. Each node logged its refill at least 7 s before the next disk's fault.

Some of slot 2's ticks in the first dump had their copies on `r3-s1` (rolled back, then killed) and `r4-s1` (wiped 36 s later). Two minutes after the control plane's return, status still said that they
"have no readable copy" and advised `declare-lost`. A follower got status 503 for 120 s, and the archiver could not write their files. Status named no other log. The trial ended there, so its exports, its audit and its
second outage did not run.

**The cause is not established.** The traces show that epochs 1 and 1,000,001 had both saved each of the three ticks that the archiver's errors name. The refill skips a tick that *any* epoch has on two racks. So it may have skipped the committed
copies, while reads and repair did not use the other epoch's. The bytes may thus have survived, but the disks were not examined.

This contradicts the refill in [the guarantees](../docs/guarantees.md#what-costs-no-data), and matches none of the cases in the known issues. It was seen in one trial of one, and had no control without the trigger. A loss with the same symptom was [reproduced and fixed later](bugs/refill-skips-duplicated-ticks.md).
