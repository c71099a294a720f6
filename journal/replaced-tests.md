# Are the replaced tests as strict?

## Problem

Standbys replaced segments, spools and backfill logs, so the oracle, the audit and many fault tests were rewritten by the
authors of the new code. This is an independent comparison with commit 53c6a88. It read the whole diff of the simulation,
and for the storage and audit unit tests, their names and most changed assertions.

## Weakened without need, and restored

| Check | After the port | Now |
|---|---|---|
| Every undamaged replica returns its data | One replica was read, and the others' indexes | All are read |
| A committed extent or loss never changes | Not checked | Checked in each transaction. Only `alert_late` may get another reason. |
| A stale epoch saves nothing | Only if the ticks were a gap | An epoch that has left the record must have saved only committed ticks |
| `storage_lost` needs every replica gone | The repair scripts exempted any such loss from F1 | Each listed replica must be declared lost or damaged |
| The audit's check of dropped leases | Off after any `declare-lost` | Off only when `replica_count` nodes are declared lost |
| A dead owner on slow disks is noticed in 0.7 s | A move within 4 s | That, and an unsaved age of at most four commits and 0.4 s, where the limit was 5 s |
| A rack that receives nothing loses its slots in 1.5 s | A move within 5 s | That, and an unsaved age of at most 1.5 s. The test got this limit only in the fifth review. |
| A silent rack is noticed by the rack timeout | No move after 2 s | That, and an unsaved age of at most 0.4 s |
| Writers are balanced once all disks are on their reserve | Deleted | `test_nodesets.py`, with the same counts |

## Weaker by design

- **A slot that loses both writers waits for their eviction.** When two of three racks fail, the release had new owners within
  0.32 s, or 0.96 s beside a stalling node. Now saving resumes after 4.1 s, which leaves a fresh look-back 0.9 s of headroom. An
  alert whose trigger is older than that would lose data. A slot now gets an [auxiliary writer](leases-by-progress.md) sooner, but only while the controller hears most writers.
- **Logs are rebuilt after capture has resumed.** If etcd is rolled back and every controller has lost its own state too, a settled
  dump lists none of its losses until the rebuild ends.
- **Two epochs may save one tick.** The oracle requires that readers get it once, with epochs that never decrease.
- **The audit compares some losses only with the ring at audit time:** when the next data begins a window, or another writer was
  active. Writers now read out of order, so the front-end's ledger no longer dates a loss. The oracle compares every loss with
  the ring at its commit, and no longer exempts `storage_full`. It exempts only the fragments that a link fault overlaps.
- **The audit does not look for surviving copies once `replica_count` nodes are declared lost.** A lost extent's replicas are
  no longer in etcd, and F1 does not require a search for unreferenced duplicates. The oracle has this check.

## Changed, and as strict

- After an etcd rollback, the checks of single transactions are off, as in the release. The saved ticks are still read back.
- `keep_extent_on_failed_disk` waits 11 s instead of 5 s before it asserts that there is no loss, which is stricter.
- Two rollback scripts wait for the recovery, because `capturing` no longer implies that it has ended.
- The cluster tests of `declare-lost`, full disks and retention wait for the new states, and check the same outcomes.
- A run no longer captures before its start for the sake of a later alert. `test_lookback.py` checks that outcome.
- Fences are not durable, so their tests of syncing are gone. The boot ID's test and its mutation replace them.

## A wrong limit

`kill_owner_while_all_disks_are_slow` had a limit of 5 s, which its disk model exceeds on some seeds with any protocol
([slow-disks.md](slow-disks.md)). The limit now follows from the commits that were drawn: an append waits for the commit in
progress and for its own, only the kill makes a fragment wait twice, and a failover adds 0.4 s. On 24 seeds that limit was 3.9 to
5.6 s, with a median of 4.7 s, and the ages were 2.8 to 4.3 s.

`kill_owner_while_store_commits_are_slow` lost data on seeds 10 and 24, because the operators' alerts went only through etcd.
They now reach the agents too, and both seeds pass with the same limits.

## Bugs that the review found

| Bug | Test |
|---|---|
| A node that was down counted as having space. Run data then filled the queue, and a dump on that stream was not read. | `test_copysets.py` |
| An owner whose storage admitted only dumps started its standby, so every dump was read and sent twice. | `test_capture.py` |
| A controller that had been cut off for 3 s evicted the writers that it heard last. | `test_rack_detection.py` |
| Committed `alert_late` ticks kept that reason until the dump ended, although a timely window had arrived. | `test_loss_reasons.py` |
| Losses that the controller decided before the writer's report were always `ring_overrun`. | `test_frontend_faults.py` |
| Health left `degraded` for one report interval when a front-end's clock returned from more than a ring behind. | `test_frontend_faults.py` on other seeds |
| A hole stayed pending for over 1 s after it had left the ring, because scans were up to 0.75 s apart. | `test_lookback.py` on other seeds |
| The alarm for small losses omitted the slots whose loss was not committed yet. | `test_health_outcomes.py` |

## Two errors of the scenario, found by 200,000 seeds

- In 18 seeds, the client sent an alert to one API server only, which the fault had cut off. It was never acknowledged. The server
  recorded it on its return, and the overwritten part was listed as lost. The real client sends to every server, so seeds that
  expect no loss now send to at least two.
- In 8 seeds, a writer that had missed a pause, stop or exclusion saved unrequested ticks 5 to 6 s late. Only requested ticks now
  count toward the peak unsaved age.

An independent review accepts both. The age limit is as strict for requested ticks: pausing all writers for 5.5 s still fails it,
at 5.87 s. The first change gives up some coverage: an alert that only one working server gets is no longer required to lose
nothing, although seeds with overlapping faults still check that it is accounted for.

## Two more changes from those seeds

- In seed 161526, the archive model took a final tick from etcd 0.1 s before the controller knew it, and archived the provisional
  epoch 17 instead of 16. It now takes the controller's final tick, as real files do. The check of the epochs is unchanged.
- `test_cluster_clock.py` expected a first clock to be confirmed after its lead less 1 s. It now expects the whole lead, as
  documented (seed 179390).

## A second review

Another reviewer, who wrote neither the code nor these changes, compared them with 53c6a88.

| Change | Verdict |
|---|---|
| The derived limit of `kill_owner_while_all_disks_are_slow` | Accepted. It is looser only where the drawn commits force it. Capping it at the old 5 s was tried: seed 56 of 60 then fails with 5.11 s, which is within its commits' bound. The limit would grow with an extra sync per commit, but the script with fixed latencies and a limit of 4.4 s would not. |
| 0.6 s more in `commit_log_during_grant` | Stricter. The move is still checked at the old time. The wait precedes only a new assertion, which needs a third delayed commit. |
| 0.05 s in the many-short-runs script | As strict. It ensures the move's precondition. All 8 ranges must still be pending, and the ring has less of them. |
| 0.1 s before the 2 s rack outages | Stricter: the same commit lowered the age limit from 5 s to 0.4 s. The wait avoids the next row's case. |
| The age of a run that starts as the control plane fails | **Too wide, and narrowed.** It also excused a run that `next` started, whose ticks the writers' old schedule requests. For `start` and `resume` it described a real limit. The [direct path](direct-path.md) has since removed both the limit and the excuse. |
| The settled-dump rollback script | Its waits and assertion are the release's. The only new wait in that file is 0.5 s in the blackout after a stop. That one is weaker by design: capture resumes before the repair ends. The record must still be equal. |
| `run_until_failure` | As strict. A mutant must still cause the expected violation within the same number of seeds. A seed with another violation is skipped, and never counts as a catch. |
| `test_no_decision_hides_data...` | As strict. A loss may now lie above the final tick, but only behind uncopied data, and it must be fenced, expired and held nowhere. Assignments list committed losses among the ranges to skip, so a new lease does not read them. |
| `test_a_lost_server_is_an_absence...` | As strict. The assertions are unchanged, and the gate keeps the absence open until it is read. |
| The lock tests | As strict, for a changed rule that the changelog lists. The race is now tested with `declare-lost`, and `test_safe_changes.py` requires that a drain passes a lock. |
| `min_ready_s=1` in `test_changes.py` | Equal to the release's constant. The version that exits after 3 s tests the new default. |
| `test_transitions.py` | As strict: the range is now exact. `test_lookback.py` requires a complete look-back just after the start of a raw run, and of any run on a slot with one stream. |
| `test_loader.py` | **Tightened.** A ring of 0.5 s is now valid, but 0.2 s would be refused without the rule's factor of two. It uses 0.49 s. |

## A third review

A reviewer who wrote none of these changes read them, and ran none of the tests.

| Change | Verdict |
|---|---|
| The start of a `no_capacity` gap (8c75861) | Looser, and accepted. It may follow the last acknowledged tick by 0.5 s, or five default flush intervals, which is not a derived bound. No acknowledged tick may be lost, and the audit still requires the gap to start exactly where the stored bytes end. |
| The console's lowest headroom (8c75861) | **Weaker.** Equality with the failover event was wrong, because the samples include slots that did not move. The plot and all API servers must still agree. But the samples now have no lower bound, so a false headroom of 0 would pass. The test has since required a positive minimum. |
| The console's detection time (2a79095) | Accepted. The required decrease of the headroom is 0.13 s instead of 0.28 s, because the standby's delay replaced the rack timeout. It is still derived from the product's timer. |
| The simulated archive's final tick (811d678) | As strict. The real `FinalityGate` reads the controller's table too, and the oracle is unchanged. The model reads the final ticks before the layouts, so it does not check the epochs that a reader sees beyond them. |
| The confirmation of a first clock (0798d4f) | Stricter. The old case expected 4 s for a lead of 5 s, which contradicted the manual. A lead of 5.2 s must now be unconfirmed at 5 s and confirmed at 5.5 s, which the old formula fails. |
| The OOM scores (cbbea9c) | Accepted. It is unchanged unless the test inherits an `oom_score_adj` of 1000, the maximum. There the order of the scores is not checked, and the test passes without reporting a skip. |

## Scripts that depended on their seed

| Script | Cause | Change |
|---|---|---|
| `avoid_slow_disk` | A bug: the median stayed at the commit during which the disk became slow. | None to the test |
| `lose_committed_extent` | A move saved the extent's tail on other nodes too. | The loss must end exactly where that tail begins. |
| `recover_from_replaced_replica` | The same | It checks the extent without that tail. |
| `test_late_lookback_survives_a_fault` | A quarter of the seeds draw three replicas. A lost copyset then leaves two racks, which exceeds the design. | Always two replicas, as its own seed drew |
| `test_standby_that_detects_a_link_failure...` | On 2 of 13 seeds the standby detected it first. | `at_risk` may precede `degraded`. Nothing may follow it. |

## A fourth review

A reviewer who wrote none of them read every change since dc6f642 to an existing test, the audit, chaos and the fault injection.

| Change | Verdict |
|---|---|
| The audit's `hidden` rule and concurrent reads | **Too wide, and narrowed (e519aca).** The old rule was wrong: the rest of a truncated read can expire after a parallel read was served. But any change of connection counted as concurrent, so a writer could discard the first read after an outage and list it as lost. A new test showed that. The two reads must now be within the read timeout. The rule is still weaker than the release's: a concurrent read that was served and then discarded passes once it has left the ring, because the front-end cannot tell that from a lost reply. The fifth review has the later fix. |
| Chaos counts an open file from its second scan | As strict. A leaked descriptor is in every later scan, and the limits are unchanged. |
| `test_storage_repair.py`: the duplicated tail | Accepted. The old scripts required the loss of ticks that other nodes hold. Without such a tail, the assertions are unchanged, and with one the loss's end is exact. |
| `test_store_rollback.py`: `is_settled` | As strict. A stop now returns when its ticks are saved, before they are committed. Every other field must be equal, and the repaired run must be settled. The late-alert script gained two assertions. |
| The mutation `alert_that_only_agents_hold_is_never_recorded` | Accepted. A script replaces rare seeds, and also runs without the mutation. The script's assertion now catches it, not the oracle, whose alert check still has another mutation. |
| Two other mutations | The same defects in renamed code, with the same expected violations. |
| `tests/lab`: the wait for promotions | Withdrawn. It was added after a failure, and allowed 10 s where the test had allowed only the dump's duration. Promotion is earlier instead. The original test then passed five times. One more run, beside lint and another cluster, was stopped after 70 s without a result. |
| Promise check: accepting the loss of an undelivered start | Withdrawn. It was added after a failure, and the system should deliver the start. The report still lists such starts, to explain a loss. |
| `test_repair.py`: the wait before a rollback | As strict. It ensures that the node has data which the snapshot lacks. The repair is still required. |
| `test_late_lookback_survives_a_fault` with two replicas | As strict for its own seed. Other seeds no longer try three replicas, even with the two faults that those tolerate. |
| `at_risk` before `degraded` in `test_health_outcomes.py` | Accepted. That order is true, and the test's subject, that nothing follows `degraded`, is unchanged. |
| The frozen alert request | Stricter. The retry goes to a second server, and must finish while the first attempt is frozen. |
| The simulated disk's synced length | Stricter. A power loss now also drops unsynced writes to a truncated file. |
| `make test`, CI and the scheduling of tests | As strict. The same tests run, with more at a time. No limit or duration changed. `test_read_ahead.py` went with its module. |
| The renames in the seeded simulation and its oracle | A comparison by token shows only names. |
| The console's failover text (2afd7fd) | As strict. The wording changed, and the figure must still be equal. |

## A fifth review

This is a model's review. The model wrote none of the product or of the tests that it judged. It made the corrections below,
which the sixth review judges.

### Against commit 53c6a88

| Check | Found | Now |
|---|---|---|
| A rack that receives nothing | No age limit, although this file claimed one | 1.5 s |
| The fence in `test_races.py` | Already restored: 2 s from the retirement, 2 s from an exit, and an age of 2 s | Unchanged. The total from a silent power loss is still 5 s, because the lease is kept for 3 s by design. |
| `test_dump_balance.py` | Sorted counts | Each node's count |
| `wait_for_moves` | 10 s | The eviction timeout plus 1 s. Silent owners moved after 3.0 to 3.2 s. |
| The same, for a live owner that cannot capture | It moved after 4.2 and 4.3 s | **5 s,** counted as the same 4 s from the owner's report of its fault. 53c6a88 moved it in about 1 s, but a move no longer protects data. |
| Followers' epochs | The comparison read a field that the API did not have, so two tests could not pass | Reads up to `final_ticks` must equal the export, epochs included |
| The order of a follower's epochs | It failed in one of three runs ([finding 31](promise-check.md)) | **Weaker:** a read without an end is checked only within each page. The manual and the changelog say so. |
| A concurrent read that was served and discarded | `test_discarded_reads.py` catches the mutation, and fails when the audit's rule is removed | Unchanged. **Any** later fault on the reader's server still excuses it, so in chaos the rule seldom applies. |
| A live follower's reads | They counted as concurrent, and so excused ticks that a writer had skipped | They are marked `is_live`, and are not in the ledger |

The scripts of the rack, the balance and the queued run passed on nine values of `SEED_OFFSET`.

Every file and test that this journal names exists, except `test_read_ahead.py`, whose deletion it records. The limits, waits and
conditions that it states were compared with the tests and the oracle. One was false, in the first row. Four were out of date and
are corrected above. Its past measurements, and its comparisons of renamed code, were not repeated.

### Since commit 52dfffc

Every removed or changed line under `tests/` was read, up to commit 006611a.

| Change | Verdict |
|---|---|
| The rotation in `test_deployment.py` | **Weaker, and restored.** The run that spanned the first restart was checked while open, so pending ticks passed. It is stopped and verified again. |
| `test_saturated_disk_beside_idle_ones_keeps_its_nodesets` | **Weaker by design.** It allows auxiliary leases, of which four seeds had 4 to 8. Nothing bounded them, and now each slot may get one. |
| `test_eviction.py` | Accepted for the new rules. Two cases became later or never evict, and have a test of the auxiliary writer instead. |
| `test_capture.py`: the dump on the reserve | Accepted. The standby helps, but must read exactly the unclaimed ticks, so a duplicated dump still fails. |
| The rollouts in `test_changes.py` and `test_safe_changes.py` | As strict: only one replica may be restarted. One wait for a new epoch is now true before the rollback, but the cleared alarm still shows its effect. |
| `test_records.py`, `test_lists.py` | Accepted. The text has times to the second instead of ticks. |
| The trigger's helpers | Stricter: the look-back has no 0.2 s of slack, and the totals come from the generator instead of the logs. |
| The oracle | Stricter without the excuse for a start before an outage. With pages of extents it checks the same extents. |
| The test without spare capacity | As strict, for the opposite rule: a standby must not save beyond its `slot_capacity`. |
| `test_overload_health.py` | Slightly weaker, and accepted. A status with unknown headroom is skipped, but may not be `healthy` once the headroom was below 6 s. |
| `test_sharing.py`: the first help | Accepted. It must come within 1 s of the fault, where its data had to be younger than 1.5 s. |
| `test_cgroups.py`, `test_lateness.py`, the `is_slow` cases of `test_nodesets.py` | Deleted with their mechanisms |
| Nodesets, standbys, replication, copies, alarms, the listener, the upgrade, the handshake and the console | The same or more assertions, through changed interfaces |

### Checks that proved less than they seemed to

| Check | Defect | Change |
|---|---|---|
| The simulated operator and API server | A command whose compare failed was dropped. The queued run's script failed on 10 of 24 seeds, because its stop never happened. | They decide again, as the real server does. |
| The seeds' start before an outage | About half never began, and none outlasted the ring. Without the direct path, no seed of 60 lost a tick, and 2 exceeded the age limit. | The command is repeated, and the long faults outlast the ring. A mutation requires a loss without the direct path. |
| Chaos | Two of three trials of 25 faults had no outage of the control plane, and none could starve only the active controller after a start. | That fault, the count `reopened_run_count`, and a trial of outages alone |
| Chaos, open files | One of 15 short trials failed, because a controller that was paused for the last quarter held 43 sockets that its peers had closed. | A paused process keeps its last sample. What it fails to close afterwards still counts. |
| Chaos, healthy moves | Two of ten more short trials failed when a rack lost power just before a 12 s outage of the control plane. Its restarted owners could be replaced only afterwards, over 10 s after the power returned. | For a fault that restarts the owner, the 10 s do not count such outages. Ten trials then passed. |
| The promise check's deferred stop | It excused an alert that etcd had not recorded. | No longer |

## A sixth review

This is a model's review too. It wrote none of what it judged, and nobody has reviewed its own three changes, which are in bold.

### The fifth review's changes, and those since commit 006611a

| Change | Verdict |
|---|---|
| Followers' epochs in the promise check | Weaker, and changed after a failure. The reads that it compares have an end, so the controller locates them, and not the writers as for a real follower. No check read the values of a follower's epochs: a minimum of 2 passed all of `test_followers.py`. **A new script there** compares them with the log's across a failover without duplicates, and catches that mutation. |
| The order of epochs between pages | Weaker by design. It follows from followers that need no controller, and the manual and the changelog state it. |
| Chaos: a paused process keeps its sample | Accepted. A stopped process allocates nothing, and its first sample afterwards counts everything. `slow-cpu` stops processes too, so a leak during that fault shows only after it. |
| Chaos: outages postpone a move | Too wide: the restart of any daemon on the owner's server extended the 10 s. **It now needs a readout process.** The rest is accepted. An outage counts from the command that precedes it, which adds up to 1.5 s. |
| 5 s for an owner that cannot capture | Accepted. The eviction timeout starts at the owner's report, after `STALL_TIMEOUT_S`, so the limit is derived and was 10 s. |
| The simulated operator's retry | Stricter: a command that was dropped now happens. The real server gives up after 20 attempts, and the model does not. |
| Two killed replicas in the promise check | Stricter: no loss is allowed, and another step still requires `ring_overrun`. |
| Hypothesis's deadline and `too_slow` | **Removed for all tests.** They measured the machine's load. The examples and assertions are unchanged. |
| Takeovers and cancellations name their target | As strict, for a changed rule. The refusals without a target have new tests. |
| `test_live_time.py`: the trigger's imports precede its gate, and a period starts after its declaration | Accepted. Both remove time of unknown length from a known interval, and the tolerance is still 2 s. |
| `test_memory.py` without `malloc_trim` | As strict, for changed behaviour: the task must go on releasing buffers, where it had to end. |
| Other tests up to commit 5f59935 | Only additions |

### Are the checks as strict as in commit 53c6a88?

| Check | Verdict |
|---|---|
| A rack that receives nothing | Yes for the age: the limit is 1.5 s, and the three seeds reach 0.19 to 0.73 s. The move may take 5 s by design. |
| The fence in `test_races.py` | Yes: 2 s from the retirement or an exit, and an age of 2 s. From a silent power loss it is 5 s in all, by design. |
| `test_dump_balance.py` | Yes, each node's count is compared. |
| Followers' epochs | **No.** Reads with an end equal the export. A follower's may differ from it after a duplicate, even below the final tick. |
| `wait_for_moves` | It has the eviction timeout plus 1 s, or plus 2 s in the two cases above. 53c6a88 required those moves after 1 s of capture. The moves are checked once more after the limit, so a slow preceding wait extends it. |
| A discarded concurrent read | Yes without faults: the mutation is caught, and passes the audit if the rule is removed. **Not after a fault:** any later one on the reader's server or the front-end excuses it. |

## Repair without a delay

The eighth review judges these. [The reason](second-failure.md) is that a missing copy no longer lasts 5 s.

| Test | Change |
|---|---|
| `recover_from_replaced_replica` | It required that nothing is copied for 3 s. It now cuts the links between the storage nodes for that time, with the same assertions, and also requires `at_risk`. |
| Three replicas in `test_repair.py` | It polled for `storage_copy_missing` and `at_risk`, which may now last only 0.5 s. The script above asserts both. |
| `test_ticks_of_a_failed_copyset_can_be_read_1_5_s_later` | It cuts the same links, so that repair cannot stand in for the ring. |
| `test_declare_lost.py` | The fault waits until the two nodes alone hold expired ticks. It required one gap of any size, and now requires exactly the ticks that no other disk holds. |
| The promise check's earlier alert | Finding 34. From 1.5 s after the first alert, one slot's progress is enough, and the second trigger moves with the delay, so that 2 s of headroom remain. |

## Real clusters after the split into run controllers and cell controllers

No limit, workload or seed changed.

| Test | Change |
|---|---|
| Every test and promise check step that killed, paused, throttled or cut off "the active controller" | It hits the active run controller and the active cell controller together. `test_safe_changes.py` still kills only the run controller, which has all rollouts. |
| Those that failed or drained its server or rack: the fault matrix, `test_failover.py`, `test_drain.py`, `test_hardware.py`, `fail_controller_rack` | An election first puts both on one server. |
| `test_chaos_control_outages.py` | It starves each kind in turn, so it has five outages instead of four. |
| `test_sim_commands.py` | It expects six controller processes. |
| `test_upgrade.py` | Both tests also run with two cells. The setup now pauses the API servers too: the empty cluster's follower could replace the sample's checkpoint. With 7 s inserted after loading the keys, the old setup failed and the new one passed. |
| `test_chaos.py` | Unchanged. It failed three times under load with no resource trend: in one trace, 25 faults left time for four samples, and a trend needs eight. A trial now takes the missing samples after its faults. |
| `test_detection.py` | The assertion on `size_factor` went with that parameter. |
| Chaos | It also pauses or kills all controllers of one cell, or all run controllers, and checks its limits for each cell. So a seed draws other faults than before. |

## A seventh review

This is a model's review. It wrote none of what the first table judges. Nobody has reviewed its own changes, which are in the second.

| Change | Verdict |
|---|---|
| The script of a follower's epochs (257f7ee) | Only an addition. It requires two epochs in the log, and equality for every followed fragment. |
| Chaos: only a readout process's restart postpones a move (d342a02) | Stricter. The set of faults that explain a move is unchanged, and the new case has a unit test. |
| Hypothesis's time limits (abc9cfb) | As strict for results. Every `max_examples` is unchanged. A slow function no longer fails a property test, and `test_large_logs.py` counts lines for that. |
| The queue's digest in `test_run_types.py` (7a5ab53) | As strict. The module's cluster has had a queued run before, so the bare start is rightly refused. The assertions are unchanged. |

| Check | Change | As strict as in 53c6a88? |
|---|---|---|
| Followers' epochs | Every followed fragment's epoch is compared with the export's. A difference passes only if the writers' traces show that this epoch saved the tick, or is higher than one that did and saved an earlier tick. | Yes for final ticks, which must be equal. Otherwise as far as two writers allow. |
| A discarded concurrent read | The fault log has each fault's start and end. A later fault excuses the discard only until the log has data from one ring depth after the reply. | Yes, outside that interval. Within it, any kind of fault on either server still counts. |
| `wait_for_moves` after a rack's long outage | It came after 4 s of capture, and so was judged late. It now comes first. | Yes, the eviction timeout plus 1 s |
| `wait_for_moves` for a live owner that cannot capture | None: 5 s from the fault. A new script requires 4.5 s and an unsaved age of 1.5 s. | **No.** See below. |

In one run of the promise check on `small`, 64,181 followed epochs equalled the export's, and the traces explained the other 2,761. Four
mutations of the followers' epochs in that record, a minimum of 2, one more, one less and always 1, gave 2,233 to 64,709 violations each.

A live owner is replaced when another writer has done its work for 3 s, and that begins only once the owner's claim is overdue or it reports
its fault. On virtual time, with no CPU cost, the move came after 4.08 to 4.19 s without a front-end (seven seeds), and after 3.83 to 3.99 s without storage (six).
So a limit of 4 s needs less evidence than the design requires. Counting the second before the report was rejected: writers recover from a shared
outage at different times, and a lead of 2 s would then move a healthy slot.

## An eighth review

This is an independent review by a model that wrote none of what it judges. It read every modified or deleted test, and the changes to
the audit, chaos and the benchmarks, from commit fa5aa5b to 510cb79, and the later edits of tests that were added in that range. It ran
simulation tests only. Nobody has reviewed its restorations.

### Weaker

| Change | Verdict |
|---|---|
| `test_cell_loans.py`: an age limit of 3 s instead of 2 s (593d99d, not recorded) | **Restored.** 2 s passes with three values of `SEED_OFFSET`. |
| `test_cell_outage.py`: only the last sample before the fault had to be `healthy`, and an idle cell's headroom was not checked (not recorded) | **Restored,** except for the headroom of an idle cell whose controller still answers. |
| `test_cell_outage.py`: separate cabling | Right for the cut, whose shared case is in `test_cell_loans.py`. **Shared cabling is restored** for kills, pauses and the deposed controller. |
| The blackout after a stop (5c41146) | It was changed after a failure. **The comparison of the whole record is restored.** With surviving agents, the old test failed on 9 of 18 seeds, because `settle_record` left `is_saved` false. The only reader of that field also accepts `is_settled`. It is now set there, and the test has both forms. |
| The loss of the controllers' rack in `tests/lab` | It was not ported, so it failed only the run controller's rack, wherever the cells' controllers were. **Restored** with `colocate_active_controllers`. |
| `controller_changes` in `bench noise` | It counts only the run controller's terms. `test_grey_failures.py` compares the cells' servers, because status has no term of a cell. |
| Chaos: outages of one group of controllers | Wider but thinner. With one cell, 9 of 21 control outages stop all controllers or etcd, where 9 of 13 did. |
| The promise check's earlier alert | The old step was wrong from 3.5 s after the first alert, but the new one is lighter from 1.5 s. From 3 s it requests no earlier tick, and the report does not say so. |
| `tests/cluster/cells` on `small` (9085350) | 24 slots instead of 752, to fit 2 cores, with the same assertions. Two of them had [failed on an overloaded machine](real-cells.md) before that. The larger cluster had exposed a starved query, which now has only a unit test. |

### Accepted

| Change | Verdict |
|---|---|
| The other tests of "the active controller" | As strict. They hit both kinds, or the kind that has the tested state. |
| Repair without a delay: the two scripts and `test_declare_lost.py` | Stricter. The cut links remove a second source of the data, and the gaps must be exact. |
| Three replicas in `test_repair.py` | The script asserts the condition and its health. No real cluster now has to show `storage_copy_missing`. |
| `test_cell_rollback.py`: `degraded` only from 3 s (981d645, not recorded) | That is the promised bound. The first form fails on one `healthy` reply at 1.26 s. |
| The mutation `health_ignores_outcomes` | The random faults still catch it, in 3 of 400 seeds, and in 6 on fa5aa5b. Both are below the file's threshold for a script. |
| `frontend_down` and its witnesses | Stricter. The oracle and the audit have a new check, each with a test that makes it fail. |
| `test_throttling.py`, `size_factor`, `separate_controllers` | Deleted with their mechanisms. `test_queries.py` has the remaining properties. |
| The work budgets, `test_term_memory.py`, the upgrades, chaos's last resource samples | The same limits, with the same or more assertions. |

### Are the checks as strict as in commit 53c6a88?

This also judges the seventh review's changes. The simulation tests in this table were run, and passed.

| Check | Verdict |
|---|---|
| A rack that receives nothing | Yes: the age limit is 1.5 s. This file's claims from before the split were not all compared again. |
| The fence in `test_races.py` | Yes: 2 s from the retirement or an exit, and an age of 2 s. |
| `test_dump_balance.py` | Yes: each node's count. |
| Followers' epochs | Yes: a read up to the final tick must equal the export, and any other difference needs a save that explains it. |
| `wait_for_moves` | Yes, the eviction timeout plus 1 s, with one exception: a live owner that cannot capture has 1 s more. |
| A discarded concurrent read | Yes: the mutation is caught, and only a logged fault at either end of the read excuses it. |
