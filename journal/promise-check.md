# The independent promise check

The authors' tests judge by the product's own audit and linearizability checker, so they can share its blind spots. A
model that wrote none of the product listed the promises, wrote `tests/promise_check` without importing `runctl`, used
the documented interface, and read the capture path and the history of the tests. Repeat it after the last fixes:

```sh
.venv/bin/python -m tests.promise_check record.json.gz
```

## Promises and their checks

| Promise | What the record must show |
|---|---|
| P1: stored once, or listed as a gap | Exported payloads have their checksum and their slot, stream and tick prefix. The files, `get gaps`, `lost_ticks`, the dump's state and `verify` agree. |
| P1: saved means durable | Nothing reported as saved before a fault is lost later, a blackout included. Followers of both streams receive each log from tick 0 to the last window's end, and it equals the export. |
| A lost archive copy is restored | Each file that had two copies before an archiver was wiped ends with two in the catalogue, and the same SHA-256. The check allows the time that the backlog needs at the archivers' rate limit. |
| What was shown changes only from `pending` | No loss, gap or result that a dump's reports showed during the faults is withdrawn later. Runs' reports are not checked (finding 16). A loss's reason [can change](../docs/guarantees.md) from `alert_late` to `ring_overrun`; the check would reject that, but the scenario sends no late alert. |
| A single fault costs no data | Every loss lies inside the capacity shortage or the blackout. |
| P2 | One PID per slot and epoch. Epochs never decrease along a log. |
| P3 | Eight racing operators' commands and reads have a linearization. A retry returns the first result. The registry has exactly the acknowledged runs, with unchanged boundaries. `next` leaves no dead time. |
| P4 | Every slot's rows are in order and tile the run or dump. |
| P5 | Every slot saves new data within 10 s of each fault. Without capacity: `degraded`, `next` and `start` refused, `stop` accepted. |
| A takeover on slow disks | During a dump, every storage sync takes 0.6 s longer and an owner is killed. All other checks apply, and nothing may be lost. |
| P6 | Alerts are accepted, deduplicated and covered in full. A stop waits for the dump. Boundaries and pauses are equal on all slots. |
| An alert gets every tick that the rings hold | Once every slot has saved the start of a drill or dump, an alert with a trigger 1.5 s earlier is complete. Its fault is a kill of an owner and all leaders just before it, or a frozen owner or a replica's lost rack just after it. |

Also promised, and left to the authors' tests: retention, lost archive files, the order and rate of archive repair, etcd
member changes, cold-start order, store rollback and restore, backfill after a raw run or into a spool, format versions,
rollouts, exclusions, several partitions, security, the console, metrics, installation and the speed targets. The tool
cannot see whether a replica has synced, or whether a fragment that is empty everywhere was empty at the front-end.

## Runs

All used 32 cores, and seed 1 unless stated. On `lab` a dump lasted 30 s until the backfill steps made six dumps of one;
now it lasts 15 s.

| Profile | Load average | Result |
|---|---|---|
| `small` | 90 to 135 | Failed: finding 1. Its record also showed finding 2. |
| `lab` | 140 to 290 | Failed: not `healthy` 120 s after a wiped disk (finding 6). No data was checked. |
| `small`, after the fixes | 50 to 80 | Passed. Each tolerated fault resumed within 0.5 s. |
| `lab`, b28ad9d | 100 to 340 | Passed: 4.8 GB. Each tolerated fault resumed within 1.8 s. |
| `lab`, 1374056 | Alone | Passed. |
| `small`, backfill steps | 340 to 760 | Failed through a defect of the tool: its raw followers began after the first look-back. They now begin at tick 0. |
| `lab`, a130580 | Alone | No verdict. All six dumps were `complete`, but exporting them through one API server exceeded the 330 s allowed. Exports now use all three. |
| `lab`, 7a255d0 | Alone | Passed in 272 s: 13 faults, 7,918 calls, 214 run commands, 6 complete dumps, 8.0 million fragments, 13.2 GB. Each tolerated fault resumed within 3.2 s. |
| `lab`, b19a5b1, seed 7 | Alone | Passed in 331 s: 13 faults, 7,454 calls, 201 run commands, 6 complete dumps, 7.7 million fragments, 13.3 GB. Each tolerated fault resumed within 1.9 s. Its record also showed finding 16. |
| `lab`, 2c5e3ce, seed 11 | 18 to 23 | Passed in 273 s: 13 faults, 7,687 calls, 208 run commands, 6 complete dumps, 7.8 million fragments, 13.2 GB. Each tolerated fault resumed within 1.3 s. |
| `lab`, 23bf614, seed 12 | 629, decaying to 48 after a benchmark | Passed in 297 s: 16 faults, 8,590 calls, 238 run commands, 7 complete dumps, 8.9 million fragments, 15.2 GB. Each tolerated fault resumed within 1.5 s, or 4.1 s with all disks slow. |
| `lab`, 9e4e964, seed 13 | 17 to 25 | **Failed:** one file had a single archive copy, 64 s after the wipe and 2 s after the blackout. The check was wrong. An earlier file of the stream never had two copies, so these ticks were still underground, and the copy waited behind the dumps by design. |
| The same product code and seed, with a first replacement (7fbb1f6) | Alone | Passed: 16 faults, 11,490 calls, 7 dumps, 16.0 GB. Four files with a single copy were deleted, and the exports were complete. A review agreed with the diagnosis but rejected this check, because it no longer required repair. |
| The same, with the original assertion after a wait for the backlog, as that review advised | Other tests ran during the exports and the wait | Passed: 10,623 calls, 7 dumps, 16.6 GB. The review also advised asserting that a file with one copy is untrimmed; that is not checked. |

A separate analysis of seed 7's record found no 5xx response, and no saved tick, epoch or term that decreased. Outside
the blackout, no call took more than 2.3 s. The only loss was 71.1 slot-seconds of `no_capacity`, during the capacity
shortage. Status's `present_tick` decreased six times, by at most 0.16 s.

Seed 11's record has no 5xx response either, and none of its 691 run descriptions and 877 dump descriptions has more
`lost_ticks` than the final value. Outside the blackout, no call took more than 2.0 s. The only loss was 78.9
slot-seconds of `no_capacity`.

Seed 12's record has no 5xx response, and no interim `lost_ticks` above the final value. Outside the blackout, no call
took more than 1.7 s. The only loss was 73.1 slot-seconds of `no_capacity`. It is the first run with two more steps:

- With all 20 storage disks slow, the killed owner's six slots spooled and resumed within 3.8 s. Each took exactly one
  new epoch, and no other slot took any. The record also showed findings 18 and 19.
- The wiped archiver held 3 replicated files of 476 MB in total. Health was `at_risk` for about 2 s.

The seeded simulation was also run with operators who cancel drills and exclude slots. One of 500 seeds failed: repair
skipped a range that was indexed as lost, which the authors had fixed meanwhile. 500 new seeds passed at bdedcf7, and
500 at 57dcb65.

## The check of the log with standbys

A reviewer who wrote none of the new log repeated the check. The old steps had one fault without a control plane, and no
partial failure in combination with another fault. `compound_scenario.py` adds those, and the rows of the guarantees that
exceed the design. Three checks are new: a critical alarm during each outage, the documented loss reason, and a true
`present_tick`. The status is now polled separately, because its poller had waited on `/slots` whenever no controller answered.

All runs used `small` with 8 s dumps at four times its rates: 60 and 600 kB/s reduced, and ten times that raw. The load average
was 5 to 115. Every run is listed, except one that was interrupted in its first step.

| Steps | Product, seed | Result |
|---|---|---|
| `basic`, without the new checks | 04b9372, 21 | Passed: 22 faults, 10,931 calls, 11 dumps, 3.3 GB. With a controller, slots resumed within 1.9 s, or 4.0 s after a front-end fault of 3 s. |
| `compound` | b9e2782, 22 | No verdict: the seventh step did not restart a process whose disk had failed, as the manual requires. `get gaps` listed no loss after those seven steps. |
| `outages` | 168c238, 23 | No verdict, from a wrong guess: that `resume` is accepted without a controller, and loses the run's ticks. It is not accepted. |
| `compound`, steps 7 to 14 | a607001, 22 | Passed without a loss: 23 faults, 7,736 calls, 8 dumps, 2.9 GB. A slot with both writers frozen resumed in 3.7 s, and the alert's reply named it. |
| `outages` | a607001, 23 | **Failed:** finding 21. |
| One-time steps | a607001, 24 | No loss from 3 s syncs on all disks, a starved controller, or a 99 s control plane outage with a rack loss and an alert after 65 s. A late alert and two wiped replicas lost data as documented, in status, `verify` and `get gaps`. The checks reject such losses, so this record was read by hand. |
| `outages` | d004111 with the fix of 21, 23 | **Failed** three checks, each through a defect of its step. A look-back was lost before its outage began. A kill during a front-end's outage was held to the 10 s limit. Full disks regained space within a second, probably by deleting archived data, so nothing was lost. Health and alarms were true in all 42 slot outages. The corrected steps have not been run. |
| `compound`, steps 1 to 6 | The same, 22 | **Failed** after step 5: finding 22. `get gaps` listed no loss. These steps' exports have never been checked. |

21. Without etcd, an alert with an unconfirmed slot waited for it twice, 3.25 s in all, so a client with a 2 s timeout never got a
    reply. **Fixed:** it took 1.8 s on the cluster (`test_alert_acknowledgement.py`).
22. Slots whose owners had crashed three times got no standby back when their isolation ended, because that starts no placement.
    All 24 were still without one 60 s later. Health was `at_risk`, which is true.
23. An active controller with 3% of a core kept its term for all 30 s beside two healthy ones, and a run command took 17 s. With
    10%, one took 8.6 s. Nothing was lost. The guarantees now list this.
24. For about 3 s after the controllers wake, health is `degraded` because slots "saved none of their oldest requested ticks",
    although they saved all. If the writers restarted too, the status shows a headroom of -10 s without any loss.
25. With 3 s syncs on all disks, slots "cannot reach enough storage nodes" for the whole fault, beside a correct `storage_slow`.
    With 0.6 s, health is no longer `degraded` at all (finding 18), so that row of the guarantees was rewritten.

Rows of the guarantees that were only read: full storage, destroyed uncommitted data, destroyed archive copies, a start that the
writers never hear of, and the store rollbacks.

## The repeat after the last fixes

Another reviewer, who wrote none of the product, repeated the check at 9878b17. Each run had one of four 8-core machines, and used
`small` with 8 s dumps at the same fourfold rates, both simulated and declared. The load average was 1 to 10. Every run is listed,
and none had a violation. `lab` was not repeated.

| Steps | Seed | Faults | Calls | Dumps | Exported | Loss reasons |
|---|---|---|---|---|---|---|
| `basic` | 21 | 22 | 11,207 | 11 | 3.3 GB | `frontend_down` and `no_capacity`, as expected |
| `compound` | 22 | 41 | 15,310 | 16 | 4.9 GB | None |
| `compound`, steps 1 to 6 | 22 | 18 | 7,269 | 6 | 2.0 GB | None |
| `outages` | 23 | 9 | 5,395 | 1 | 0.5 GB | `frontend_down`, `ring_overrun` and `storage_full`, as expected, with 71 slot outages |

Findings 21 and 22 did not recur. After the tolerated faults of `basic` with a controller, slots resumed within 1.6 s, or 3.5 s after
a front-end clock fault and 3.6 s after a kill with all disks slow. With both writers frozen, `compound` measured 4.1 s.

Faults with a paused or starved control plane are exempt from the 10 s limit, because the API may show no progress then. They show
that nothing was lost, but not how soon slots resumed. An owner that was cut from its front-end under a starved control plane
measured 14.1 s. Step 4 measured 0.2 s in the full run and 16.1 s in the other, which was not investigated.

## The check on `lab` under load

A reviewer who wrote none of the product ran it. **The target, a full pass at 30% of the roofline on the final code, is missed.**
At 30% of the relay's rate, four steps passed on tmpfs, and no run passed on the disk. Commit 9f5537f, which changes how the
controller ages a report, came after these runs. Two checks are new: status and alarms must name a control plane outage within 3 s,
and an alert's reply must name a slot without writers.

The relay measured 1.2 to 1.5 GB/s before each series, which is the virtual disk's burst rate. Neither six repeats nor 20 GB of
earlier writes lowered it, yet under the cluster the disk fell to about 0.4 GB/s of writes. So the sustained roofline was never
measured in the same run; the last row uses the 0.23 GB/s of [data-path.md](data-path.md). Dumps lasted 8 s, or 12 s in the first row.
The last row had 23 cores of a busy machine, and the others 32 idle cores. Every run on `lab` is listed.

| Commit, seed | Raw rate and storage | Steps | Result |
|---|---|---|---|
| Shortly before cd6bbe8, 31 | 120 MB/s, disk | 6 | **Failed:** findings 26 and 27. |
| The same, 32 | 362 MB/s, tmpfs | 2 | Passed, 9.7 GB: a one-way rack partition without a control plane, and a wrong front-end clock. |
| e9a2c80, 31 | 380 MB/s, disk | 2 | **Failed:** finding 28. |
| 0ba9ad5, 31 and 36 | 401 MB/s, disk | 6 and 4 | No verdict. This rate was mistaken for 30% of the sustained one, and six dumps filled the disk, as status said. Tolerated faults had shown headrooms of -0.2 and -9.5 s. No data was checked. |
| 0ba9ad5, 31 | 446 MB/s, tmpfs | 3 | Passed, 15.8 GB: 20% packet loss on a rack without a control plane, a wrong front-end clock, and an owner cut from its standby and the controllers. |
| 1ae0408, 31 | 70 MB/s, disk | 7 | **Failed** in one status reply: finding 29. 23 faults, 6,810 calls, 11 dumps, 11.8 GB. No tolerated fault lost data, and all other checks passed. |

On `small`, three short runs passed, and then `basic`, `compound` and `outages` in full, at ea4c2d6 to 0f39124. At 1ae0408, three
clusters shared five cores. `outages` and seven other steps passed, and a run of nine **failed:** finding 30.

26. All 600 slots lost 8 to 9 s of a run, from one tick at about the start of a control plane outage. The guarantees list that for a
    `start` or `resume` which the writers never receive, but this record was not kept, so the cause is unproven. For a time, until it was [withdrawn](replaced-tests.md), the check accepted
    only a loss from the first tick of a start or resume, between 1 s before the fault's request and its completion, and reported
    each. It recurred on `small` at 1ae0408, from such a tick 0.09 s before the fault was complete.
27. After a front-end's clock was wrong for about 4 s, clients saw no progress for 10.8 s, and status showed a headroom of -0.9 s and
    `controller_slow`. Nothing was lost. The host was contended, and [a slow disk gives such figures](cluster-clock.md#a-writer-that-kept-a-wrong-first-clock). Three later runs of that step took 4.5 to 5.4 s.
28. The second dump had seven `ring_overrun` gaps. The disk took 0.36 to 0.58 GB/s of the 0.78 offered. Health showed it beforehand.
29. A front-end's clock was wrong for 5 s while the leaders were killed and an alert arrived. One reply had a headroom of -0.07 s,
    although nothing was lost. After a control plane outage with restarted writers, status still shows -12 to -16 s (finding 24).
30. A retried alert was accepted with 0.72 s of headroom, just after an owner and all leaders were killed. One slot lost 20 ms, as
    `alert_late`. The product counts the ring's last tenth as late, which the guarantees did not say.

## Starts before outages, starvation and final epochs

A model that wrote none of the product ran these on `small`, at its own rates, on a shared machine with a load average of 35 to 230.
The commits were between 0497d7c and 006611a. `lab` was not run.

| Steps | Product | Result |
|---|---|---|
| A wrong clock and a dead link | Without `final_ticks` | No verdict in four runs: the check read a field that the API did not have. |
| The same | With it | Two runs passed, and one **failed:** finding 31. With the corrected check, four passed. |
| The four steps of `test_control_plane.py` | Current | No verdict twice, because the check assumed that there is a dump. The second record has no loss. |
| All controllers starved, then a start and a resume before an outage | 52dfffc, with `final_ticks` added | **Failed,** as it should: 39 losses. |
| The active controller starved | The same | Passed, so under this load the step does not show the fault of that release. `test_starved_controller.py` does. |
| `basic`, seed 41 | Current | Passed: 26 faults, 15,555 calls, 11 dumps, 116,855 final fragments compared |
| `compound`, seed 42 | Current | Passed without a loss: 41 faults, 21,835 calls, 15 dumps |
| `outages`, seed 43 | Current | **Failed:** finding 32. Also, two killed replicas no longer lose data, so that step now requires no loss, and a new one restarts all storage outside one rack. |
| The same, after those changes | 006611a | Passed, with 86 slot outages and the documented reasons |

With the command alone, on one cluster: after every etcd member and controller was wiped in the first run, health was `healthy` within
about 5 s. With the active controller at 2% of a core, `run start` took 1.7 s under a new term. With all at 1%, it took 2.6 s, but `pause` took
20 s and `resume` 51 s. None of these runs lost a tick.

31. A standby saved 0.3 s that its owner had saved too, and the log kept the owner's copy. The writers, which locate a follower's data,
    showed the standby's epoch from there on, and one page that the controller located showed the owner's. So the epochs were 1, 2, 1, 2,
    and differed from the export below the final tick. The data was equal. No stateless read can agree with the log without asking the
    controller, which followers must not need. So the manual now promises the log's epochs only for reads with an end, and the check uses
    those. The Python client already kept the highest epoch.
32. After 35 s with storage in one rack only, the last 0.2 s of two slots' losses were `no_capacity` instead of `ring_overrun`. From the
    code: a full standby lacks capacity throughout such an outage, and records that when storage returns before its owner's next report.
    **Fixed:** the shortage now counts only from when storage works.

## The repeat at 7a5ab53

A model that wrote none of the product ran one `lab` and two `small` clusters at once, on 32 cores and one disk, with a load average
of 30 to 75. Dumps lasted 8 s. `lab` had its own rates, and `small` four times its raw rates. Every run is listed.
**`basic` has not passed in full on `lab`.**

| Profile | Steps, seed | Result |
|---|---|---|
| `small` | `basic`, 54 | Passed: 26 faults, 17,298 calls, 11 dumps, 3.0 GB. With a controller, slots resumed within 4.3 s of each tolerated fault. |
| `small` | `compound`, 52 | Passed without a loss: 43 faults, 26,257 calls, 12 dumps, 4.3 GB |
| `small` | `outages`, 53 | Passed: 9 faults, 7,476 calls, 86 slot outages with the documented reasons |
| `lab` | `basic`, steps 1 to 9, 51 | **Failed** after step 8: finding 33. It also showed 34 and 35. Nothing was exported, and the reviewer's timeout interrupted the writing of the record, so the evidence is from logs and commands. |
| `lab` | `basic`, steps 4, 16, 17, 20 and 21, 55 | Passed: 7 faults, 5,148 calls, 2 dumps, 3.6 GB. It also showed finding 35. |

Each of P1 to P6 has checks, and each check has a test with a defective record. The rejection of stale epochs (P2) is only counted,
4 to 219 writes per run; `test_failover.py` asserts it. No step has a damaged disk, a slow link, a queued run, a rollover, a store
rollback, or the destruction of all copies, and none checks auxiliary writers.

33. **[Fixed](repair-throughput.md#a-wiped-disk-while-the-archive-trims), and not repeated on `lab`:** health was not `healthy` 120 s after one storage disk was wiped. The logs without a second copy
    numbered 545 after 12 s, 346 after 65 s and 190 after 105 s. By then, 23 transfers to the wiped node had failed with "could not
    read ... from any source", and each excludes the target for `FAILURE_BACKOFF_S`, 2 s. Several of those slots were repaired
    later, and no `storage_lost` gap was listed.
    The guarantees give no repair time, but they tolerate a further fault only while health is `healthy`.
34. A dump lost 207 slot-seconds on all 600 slots as `alert_late`, which the check would reject. **The step is wrong under this load:**
    it waits until every slot has saved the dump's start, so its second alert was accepted 3.5 s after the first. That look-back then
    began 10.02 s earlier, outside the 10 s ring. The second alert now [keeps 2 s of headroom](replaced-tests.md#repair-without-a-delay).
35. **Open:** after a rack loss without a control plane and a kill of every writer, 247 slots lost 266 slot-seconds. In the second
    run, 17 slots lost 22, and slots resumed in 12.3 s; on `small` they took at most 3.6 s and lost nothing. This exceeds the design,
    and the check allows it. But the reason was `no_capacity`, and the guarantees list `ring_overrun` or `storage_full` for it.

## Fixed, each with a test

1. After a blackout, `get slots` showed a restarted process's PID under its predecessor's epoch, which looks like two
   writers in one epoch. Only the report was wrong.
2. After a change of controller, `saved_tick` went back to the start of the open segment, even to 0. A new term now
   waits up to 1.5 s for the owners' reports before it lists slots or logs. After a blackout or a longer takeover the
   value is still low until the owner reports.
3. Repeating an applied command's `--request-id` without an etcd quorum exited with 1, "nothing changed". It exits with 3.
4. `sim up -f` applied every number as a quoted string, so `get config` returned `slot_capacity: '3'`.
5. `get processes` listed kinds outside the fixed four. They now need `--all` or `--kind`.
6. Overload starved repair: the term went from 3 to 106 in four minutes, each term deferred repair by 2 s, and 91 slots
   kept one copy. Standbys now back off after short terms. The check has not reproduced that overload since.
7. A drill cost a later alert with an earlier trigger 3.1 s of look-back that the rings held. See `backfill.md`.
8. `get runs` and `get gaps` omitted the ticks of destroyed archive files. See `archive-and-retention.md`.
9. After a change of controller, a removed slot's saved tick stayed at the start of its open segment, so its data could
   not be read.
10. A slot that was removed and added again could change its streams, so a settled dump's backfilled ticks read as
    `not_requested`. `apply` now refuses that (b4303e2, `test_apply.py`).
11. A raw run's `storage_full` record blocked a later alert's look-back. A dump now also saves the run's ticks that the
    ring holds (f9b6b10, `test_backfill.py`).
12. An owner that could send but not receive kept its slots for 2.5 to 3.2 s. It now suspends its heartbeats, and must
    lose them within 1.5 s in the simulation (7463b5d, `test_rack_detection.py`). Seed 12 cut the inbound direction, and
    every slot resumed within 1.3 s. An owner that still hears a controller takes about 3 s, as documented.
13. The unsaved age that an overload excused had no upper limit. The limit is now halfway between the median age and the
    ring's depth (e2dfa4e, `test_eviction.py`).

Finding 16 is fixed too. At b19a5b1, two responses that raced with a pause gave 76 and 38 slot-seconds as `lost_ticks`
for runs that lost nothing. The API read the run's record before the owners' progress, so the ticks of a pause that
committed in between counted as `alert_late`. It now reads unsettled records again last (e8b81b7, `test_accounting.py`).

Finding 17 is fixed too. Since 8483040, the etcd gateway discarded its caller's cancellation if the connection was lost
before the task next ran. With a mock of the gRPC call, a cancelled `MemberMonitor.run` had not ended 4 s later. grpclib
now cancels a call at most once, and the gateway undoes only that cancellation (7a89fb5, `test_gateway.py`). A task per
call would avoid grpclib's private attribute, but add event loop iterations to every commit.

## Open

14. `sim processes` has the extra kind `helper`, because it must list every OS process. `logs` takes a replica's name,
    as `get processes` lists it, and suggests that for a declared name. Both are kept.
15. From reading only: ticks that are lost while a frozen API server holds an alert count as `alert_late`, not as the
    system's loss.
18. When every disk became slow at once, most slots changed replicas. About 2 s later, and before the kill, health was
    `degraded` for 1 to 2 s because slots "cannot reach enough storage nodes", although all nodes were up. Nothing was
    lost, but `degraded` refuses `start` and `next`.
19. During an early spool on slow disks, status says that the previous segment's replicas "are down", and suggests
    `declare-lost`. They are only slow, so that remedy is wrong. The message lasted under 3 s. **Fixed:** it says
    "slow or down", and suggests `declare-lost` only for servers that are down.
20. Two compound-fault scripts pass on their five seeds, but not on all (`slow-disks.md`). With all disks slow, a fifth
    of other seeds exceed 5 s. With slow store commits, a tenth lose data, because the simulation lacks the direct alert
    path.

Wrong guesses: that an etcd outage after a stop's commit would be reported as "nothing changed"; that removing a slot
while a skipped range is `pending` would leave it so; and that readers and `get gaps` would disagree after the replicas
of a backfill were declared lost.

## Changed tests

| Change | Verdict |
|---|---|
| Rack alarm and rebalance | The edits precede the first commit, so no comparison is possible. The alarm test samples once, so it would miss a transient second alarm. The rebalance test does not demand an even spread. |
| Pending export | As strict. The assertions are unchanged, and the longer drill ensures their precondition. |
| Damaged archive payload | As strict about serving damaged bytes. It no longer covers damage to a file that is already open. |
| 0.5 s wait before `check_stored_logs` | Justified. It could hide an early settlement, so the oracle checks each settlement at its commit. |
| Audit's epoch order | Relaxed for a segment that holds only gaps and older fragments, which S6 requires. Sound. |
| Racing clients | Fewer fault-free operations between faults; the faults and assertions are unchanged. |
| Freed port, fault inside the dump, soak capacity, role of each route | Equivalent. |
| All disks slow: age limit with a kill | It had been raised to 10 s, and is 5 s again, with the same seeds and a stricter oracle (ba62ca2). See finding 20. |
| All disks slow: grants | Stricter than "at most one": the automatic grants must be exactly those that take the slot from the dead owner (ba62ca2). Alerts now have trigger ages. |
| Oracle: `partial_nodes` | Stricter. The field may change, but every scenario must now end with exactly `replica_count` complete copies. |
| Oracle: declared lost | Sound. It forgets saved ticks only when every replica of an open segment is declared lost, and the random faults declare one node at a time. |
| Oracle and audit: backfill | Stricter: `alert_late` inside the ring's reach is now a violation. The backfill log's own losses no longer count, since no reader sees them. The audit compares a loss that ends where a capture starts with the present ring, which is weaker, but since d8f5acc only if the backfill log recorded it. The oracle still checks it when it is written. |
| Mutations | As strict. Four use a scripted race instead of random faults, with the same expected violation. |
| Fault matrix boots a new cluster | It had lost the check that each server returns, which is restored. So is the wait for probations to end (d8f5acc). Fewer cases run on a cluster that has had faults. |
| Retention's file order | As strict. The assertion is unchanged, and the wait ensures that the files are due. |
| Chaos growth limits | Restored to 64 MiB, 32 files and minima. One connection per live peer and direction is exempt, which cannot hide an unbounded leak. |
| Chaos repair wait | A fixed limit again (9f61126). Repair is faster since, and two trials of 1,000 faults passed (`chaos.md`). Those of 1,300 faults have not been repeated. |
| Store rollback, simulated | Restored to no loss, and stricter: every run and dump must survive a restart of the controllers. |
| Store rollback on a cluster | Its ring had been raised to 15 s after a failure, and is 10 s again. It passed once with that, and can still fail on a loaded machine. `test_lookback_rollback.py` has the same 5 s bound in virtual time (3.0 s measured). |
| Drained etcd leader | As strict. The member itself must not lead when `drain` returns; only the API's view may lag. |
| Failover benchmark's dump | The test's dump had been raised to 10 s, and is 3 s again. The fault is timed from the alert, not from its reply (ea8b440). |
| Late alert, interrupted stop | As strict. The first follows the new behaviour, and the second ensures its precondition. |
| Benchmarks' status clients | They now connect first, and the benchmark's own heap is not collected. Fair, but a latency from before this change is not comparable. |
