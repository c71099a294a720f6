# The tests that 0.4.0 changed

A model that wrote none of these changes read `git diff -M --diff-filter=MDR 21c2ec3b COMMIT -- tests src/runctl/sim`, up to commit e5fa81b2.
The rule: each test is as strict as before, or as strict about a new right answer. The verdicts come from reading. Only the files that the review changed were run.

## Weaker, and restored

| File | What had become weaker | Now |
|---|---|---|
| `sim/bench/chaos/monitor.py` | Any loss of a halted front-end could be `cause_unknown`. | Only if another action affects a readout process then. No chaos trial was run with this. |
| `simulation/oracle.py` | The unsaved age omitted the ticks that a resumed writer itself called saved. And it still accepted `frontend_down` when most racks were cut off, which is the bug that was fixed. | The disks of `replica_count` racks must hold those ticks. Every readout server must be cut off. |
| `simulation/test_direct_path.py` | Unchanged, but proposals made two tests pass without the committed schedule. | Both also run without proposals. |
| `simulation/test_shortage_reasons.py` | `cause_unknown` had no bound, and the test of full disks passed without a loss. | It ends when the servers return, and the reasons are exact. |
| `unit/agent/test_limits.py` | Throttling at any sample sufficed. | It must hold at the last sample again. |
| `cluster/archive/test_slow_archiver.py` | It accepted further reasons, and did not check that an alarm comes first. | Both are checked. |
| `cluster/archive/test_unreadable_file.py`, `unit/runs/test_accounting.py` | They expected `incomplete` without a lost tick, which the promise check rejects. | [The product changed](unconfirmed-figures.md#a-complete-dump-went-back-to-capturing), and the checker did not. |

Three limits got tests: the state `unknown` of a silent majority, a request ID without a position, and a descendant that clears its environment.

## Weaker, and accepted

| File | Why |
|---|---|
| `conftest.py` | Hypothesis now tries the same examples in every run, so only `--hypothesis-profile random` finds new ones. One run is as strict as before. |
| `sim/bench/chaos/resources.py` | etcd's memory counts only after 6,000 entries, as the limit says. A short trial does not judge it. |
| `cluster/test_demo_and_bench.py` | A loss now fails the test of `bench noise`. Its duplicates are random, so that bug has no strict expected failure, and no upper bound. |
| `unit/api/test_old_clients.py` | It accepts that an older client rejects `cause_unknown`. That is an upgrade step. |
| `unit/etcd/test_cold_start.py` | The deleted case had a learner with a leader. Such a learner now stops, and three cases with real etcd replace it. |

## As strict about a new answer

| Files | New answer |
|---|---|
| `test_loss_reasons.py`, `test_partition_loss_reasons.py`, `test_witnesses.py`, `test_writer.py`, `test_archive_recovery.py`, `test_returned_archive.py`, `test_history_after_recovery.py` | Exactly `cause_unknown`, in the cases that [the rule](loss-reasons-need-evidence.md) names. |
| `test_outdated_loss_reasons.py`, `test_verification.py`, `test_capture.py`, `sim/audit/`, `promise_check/record.py` | Exact ranges and reasons. The promise check counts the new reason as a loss. |
| `test_alert_commit.py` | One first attempt and a sorted batch. An API server retries only alerts whose windows have not ended, and those overlap, so the old order of three commits no longer arises. |
| `test_rollback_results.py`, `test_process_recovery.py`, `test_follower_epochs.py`, `test_moved_slots.py`, `test_loss_cache.py`, `test_disproved_losses.py`, `test_relocation.py`, `test_broker_faults.py`, `test_resumed_writer_clock.py`, `test_cluster_clock.py` | Each deleted case has a successor. |
| `test_expiring_lookback.py`, `test_alert_lookup.py`, `test_unrecorded_alerts.py`, `test_rollback_limits.py`, `test_control_plane_history.py`, `test_archive_recovery_order.py`, `test_store_members.py` | An expected failure became a test of the limit. |
| `simulation/archive.py`, `scenario.py`, `test_seeds.py`, `test_mutations.py` | Real archivers replace the model, with more checks. |

The cases for daemons of 0.3.0 in `test_dumps.py`, `test_agent_spec_order.py` and `test_follower_shares.py` went with their code.
The three waits for the writers' schedule are gone, and `controller_starved`, ring headroom, the omitted reasons and a follower without `min_epoch` are checked.
Every other changed file only gains cases or assertions, loses an `xfail` mark, or follows a name, a signature or a fixture.

No test covers 0.3.0's tag removals, module sizes and released losses after a recovery, or the streams of a long-removed slot.

## Second review: the work on the real rate

This too is a model's review, and that model wrote none of the changes. It read the diff of `tests` and `src/runctl/sim/audit` from commit 7ddee8ab to cb9dbc4f; `sim/properties` did not change.
It ran the tests that it changed, 20 random seeds, the tests of declared nodes and the mutations of F3 and F4. It ran no cluster test, so the other verdicts come from reading.

Most weakenings are in no diff. Every slot now has a dormant third writer, which survives a fault of "both writers". Such a test still passes, but no longer needs the mechanism that it was written for.

### Weaker, and restored

| Test | What had become weaker | Now |
|---|---|---|
| `test_frontend_latency.py`, two slow writers | Unchanged, but the dormant lease made "gets an auxiliary writer" true from the start. | It runs with and without dormant leases (`has_dormant_leases`). |
| `test_leases.py` (power loss before an old alert, busy controller, both lose their front-end), `test_proxies.py` (two slow writers), `test_slow_seeds.py` | The dormant writer could save in place of the urgent grant or the proxy. | The same. |
| `test_outdated_loss_reasons.py`, two tests of reasons that outlive the writers | The dormant writer was not restarted, so it could keep the reason. | The same. |
| `test_lease_succession.py` | No test used up the reserved epochs, although that branch remains. | The old test is back, with a reserve of 3. |
| `oracle._check_dropped_epoch` | It excused a tick that any epoch had saved on a lost copyset, even if the dropped epoch had saved it on a healthy one. | It excuses only the saves on the lost copyset itself. |
| `test_overload.py`, traffic of saturated links | 0.7 is 17% above the new ideal of 0.6. The old margin was 10%. | 0.66. Six seeds gave 0.636 to 0.644. |

### Weaker, and remaining

| Test | How |
|---|---|
| `test_proxies.py`, last writer cut off from its front-end | `no_dormant_leases` hid a regression. With the default leases nothing is lost, but the unsaved age is 6.8 s, and the limit is 5 s. The first now has a test, and the second a strict expected failure. |
| `test_overload.py`, rate of saturated links | It required 85% of the links' capacity at 1.5 times that load, and then 72% at 1.2 times. It now requires 78%: six seeds gave 80% to 87%. At 1.5 times (1,000 MB/s), one seed gave 79%. |
| `test_sharing.py`, new leases beside a slow link | The limit was 6 leases in all, and four seeds now give 7 to 10. One new dormant lease is exempt in each slot of which the slow server is the standby or the third writer. The review removed that exemption from the slots that it owns. With `SEED_OFFSET` 1, 3 and 6 of 0 to 7, the test misses unchanged limits: help after 1.03 s (limit 1 s), and ages of 0.37 and 0.32 s in other slots (limit 0.3 s). |
| `lab/test_loaded_rack_loss.py` | The assertions are the same and the disks are limited now, but the load is about 0.13 instead of 0.36 GB/s (the author's figures). Stricter for disks, weaker for CPU and network. |
| `oracle._check_dropped_epoch` | A save whose whole copyset is declared lost may be uncommitted when its epoch is dropped. That is F1's own exception, and `_check_no_saved_gap` still requires `storage_lost`. |
| `faults.fail_both_writers`, `restart_writers_without_control_plane`, `cluster/test_standby.py`, `test_resumed_writer_clock.py`, `test_shared_windows.py` | They spare the dormant writer, so they no longer ensure a slot without a writer. The last two files passed once without dormant leases. |
| The other users of `no_dormant_leases`: `test_auxiliary_writers.py`, `test_leases.py`, `test_loss_reasons.py`, `test_partition_loss_reasons.py`, `test_proxies.py` | Their scenarios and limits are exactly the old ones, but no longer the default. No test checks these loss reasons with a dormant writer. |
| `test_overload_feedback.py`, reports of a fragmented log | It turns off the extents in heartbeats, so it bounds only the reports and not the default path. |
| The audit of supervised front-ends | Their slots skip `altered` and the three ledger checks, and the two copies are not compared with each other. Simulated slots keep every check. No unit test shows that in a mixed cluster. |
| The audit of checksum disks | It compares CRC-32C values and sizes instead of bytes. Only that new kind of disk is affected, and ten mutations of a payload test it. |

### As strict

| Tests | Why |
|---|---|
| The audit's comparison on real disks | It still compares every byte, the ticks, the fragment count and the checksum. A file that vanishes counts as no copy. |
| `test_sharing_rule.py`, `test_claims.py`, `unit/readout/test_loss_reasons.py` | Each case of `test_capture.py` has a successor with exact ranges, and with the real delays. A shortage must now be observed without a long gap, which has its own test. |
| `test_missed_fence.py` | The further cut keeps the premise that the node misses the fence. |
| The rest of `test_lease_succession.py`, `test_loss_cache.py`, the restarts in `faults.py` | The cache holds no leases now. An old record is sent by message, and the test asserts that the claim was tried. |
| `test_mutations.py` | Three follow a name or a signature, and three are new. None is deleted. |
| `test_work_budget.py` | No budget changed, and it gains a test. |
| `promise_check/`, `test_races.py`, `cluster/test_health.py` | They fail three writers instead of two, with the same limits. The check waits for a current description of a slot before it chooses a target. |
| `test_nodesets.py`, `test_eviction.py`, `test_grants.py`, `test_slow_standbys.py` | New exact answers: the local disk is first, and an idle third writer stays. The balance bounds are the same. |
| Five waits for a recovery's epochs | They still require 25 leases. |
| `simulation/test_loss_reasons.py` (forgotten loss), `test_shared_windows.py`, `test_writer_restarts.py`, `test_archive_plans.py` | A premise is awaited or an argument is new. The assertions and seeds are the same. |
| `unit/sim/test_frontend.py`, `unit/etcd/test_format.py` | The deleted case went with its allocator. Every table is still in the packages that are searched. |
| All other changed files | They gain cases, or follow a name, a hook or a signature. |

## Third review: triggers, packet loss and steady writers

This review is by a model that did not write the changes. It read the diff of `tests` and `src/runctl/sim` from commit 7a6ff800 to c2059ede, and the change to `test_security.py` in 548fd4d9.
It ran nothing and restored nothing, so every verdict comes from reading. Of the tests that are new in that range, it reviewed only the later change to `test_noise.py`.

### Weaker, and later restored

| Test | How | What would restore it |
|---|---|---|
| `promise_check/scenario.py`, `starve_all_controllers` | A stop and a start had to succeed within timeouts of 120 s at 1% of a core. After 30 s the share now rises to 4.2% on `small` and 42% on `lab`. So controllers that answer nothing at 1% pass. [The author's entry](bugs/starved-start-depends-on-the-machine.md) calls it as strict about data and replies, which holds only if the start comes within 30 s. Otherwise no run opens at 1%, and a loss from a schedule that such a controller delivers late is missed. The record does not say which case occurred. On `large` the share is 324%, which `sim fault` refuses. This relaxes a fault's limit, and is no equally strict replacement. | A test on virtual time that opens a run while every controller has 1%, and requires no loss. Record the share at the start, and limit it to 100%. |
| `simulation/test_noise.py` | cbfcaa1f, which also changes the takeover, stopped counting the parts with `is_duplicate`, and lowered the limit from 5% to 4%. It is stricter for two writers' duplicates. But the product sets that flag itself, so needless saves after a copyset is wrongly taken for down have no bound. `bench noise` counts them, but its test accepts a missed limit. [The old figure](lost-peer-messages.md#results) is not reported for that commit. | Also assert the old total against 5%. |
| `sim/audit/state.py` | The audit drops every total from the loss index. A false `packet_loss` total over stored data is no `misreported` violation, and is not in the audit's `lost_ticks`. `check_promises` and chaos still compare `verify` with each run, but the other benchmarks do not. | Compare each log's totals with its stored gaps. |
| `simulation/scenario.py`, mixture `archive` | Two thirds of its seeds have files of 6 s instead of 1 s, so fewer commits and trims meet a fault. It gains a dump's files of growing duration. The default seeds are unchanged. | Make the long files a further mixture. |
| `unit/api/test_old_clients.py` | It accepts that a client of 0.2.0 rejects `packet_loss`, which has an upgrade step. It also accepts the streams `decisions` and `triggered` in any reply. Nothing there checks that only a cluster with `trigger_types` sends them, and the upgrade steps do not name them, although the file's comment says so. | Name the streams in step 6. |
| `unit/ring/test_stream_writer.py` | The counter was compared exactly. Its successor `gap_ticks` has only a lower bound, so counting a gap twice passes. The list of gaps is stricter, and the bound on their number moved to `test_gap_budget.py` and `test_packet_loss.py`. | An equality. |
| `unit/api/test_confirmation.py` | It no longer checks that a writer's reply has all its leases in `leased_slots`. That code moved to the daemon, and no test names the field of a real reply. A silent owner's standby is asked only for those slots. | Assert it on the daemon's reply. |
| `unit/readout/test_fast_logs.py` | It sets `MAX_PIPELINED_BYTES` to the old 144 MiB, while the product has 288 MiB. The logic is checked as before, but no value of the constant fails it. | One case with the real value. |

After this review, the remedies for `test_noise.py`, `test_stream_writer.py` and `test_old_clients.py` were applied, and for `starve_all_controllers` all but recording the share.
A second independent reviewer, also a model, read those edits and found none weaker. These followed, and the fourth review covers them:

| Test | Now |
|---|---|
| `sim/audit/` | It reads stored gaps as `packet_loss`. Each total must equal the stored gaps of its range, totals must be disjoint, and each final stored gap must be in one. A stored gap of a simulated slot needs a cause in the ledger. All count in `lost_ticks`. Twelve cases in `test_audit.py` check that. |
| `simulation/scenario.py` | The mixture `archive` has files of 1 s in every seed again. `archive-long-files` has files of 6 s in every seed. |
| `leased_slots` | `simulation/test_idle_writers.py` compares a real daemon's reply with the leases in etcd, for three selections of slots. It fails if the reply lists only the selected leases. |
| `unit/readout/test_fast_logs.py` | One case has the product's 288 MiB, and requires three fragments in flight. |
| `unit/ring/test_stream_writer.py` | It had also lost its check for extra empty records. The records without a payload must again be exactly the missing frames. |

### As strict

| Tests | Why |
|---|---|
| `cluster/test_slow_servers.py` | The faults, loads and limits are the same. The tests no longer saturate one disk together, which none of them required. That accident [lost ticks twice](bugs/link-tests-share-a-disk.md), and these tests no longer combine lossy links with slow disks. |
| `cluster/api/test_security.py` | The set of UDP listeners is still exact. The writers get the same unauthenticated and malformed datagrams, and must not restart. They ignore a `Heartbeat` with any key, so their authentication is shown only by the shared `decode_datagram` and its unit test. |
| `test_archive_planning.py`, `test_dump_overtakes_the_backlog_of_its_own_log` | A new exact answer: the dump's first file is shorter. Its order before the backlog and the backlog's size are the same, and three new tests cover the boundaries. |
| `test_peer_messages.py` | A new answer: a heartbeat stands in for a lost report that changes nothing. That case and the takeover after a changed lease both have a test. |
| `test_verify_in_recovery.py` | The old case is the same. `verify` now gives status 503 instead of a violation for trimmed ticks that are both stored and lost. `check_promises` still fails on that. |
| `test_work_budget.py`, `work_counts.py`, `writer_counts.py` | No budget or seed changed, and there are two new tests. |
| `test_lookback.py`, `test_missed_fence.py`, `promise_check/follower_epochs.py` | They cover the same two streams as before, and not the two trigger streams. |
| `promise_check/run_checks.py` | It skips only calls without a body. Every run command has one. |
| `test_supervised_frontends.py` | The old test has the same period, and drops no frame. |
| `test_local_sockets.py` | A reference has a fourth field, and a second strategy keeps valid ones frequent. |
| The rest of `sim/audit/`, `sim/frontend/`, `checksum_disk.py` | The exemptions apply only to trigger streams, whose entries are compared with the ledger instead. On checksum disks they get only the checksum's check. |
| `sim/bench/` | No existing pass criterion changed. Chaos draws a further random number only with `trigger_types`, so old seeds give the same schedules. |
| All other changed files | They gain cases, or follow a name, a field or a signature. No seed or `SEED_OFFSET` changed. |

### Stricter

| Tests | Why |
|---|---|
| `test_writer_budget.py` | Six budgets are lower, and none is higher. |
| `test_starved_reads.py`, the test of every missing tick in `test_stream_writer.py` | A strict expected failure became an assertion, with the same workload. |
| `test_local_copy.py`, `test_eviction.py`, `promise_check/report.py` | They gain a fault, cases and checks. The retention limit is still 60 s. |

## Fourth review: the checkers and the last fixes

This review is by a model that did not write the changes. It read the diff of `tests` and `src/runctl/sim` from commit 30c7f9e2 to 7c56ee19, but not the changed files of `tests/unit` and `tests/console` that only gain lines.
It ran `promise_check/test_checks.py` and `unit/sim/test_audit.py`, whose 196 cases passed. It ran no cluster and no simulation, and restored nothing.

### Weaker, because the old check was wrong

| Check | Why the old one was wrong | What can now pass |
|---|---|---|
| `lab/test_feared_failures.py`, [stale writes](bugs/stale-writes-after-a-disk-stall.md) | It required that storage rejects no write at all, but P2 requires a rejection whenever a lease is replaced during an append. The period is the same, and both former owners may still have none. A new assertion shows that the log's pattern matches. | A standby or auxiliary lease that is replaced without need after the second owner's return, or whose writer then keeps writing. An owner's move still fails. The trial did not reproduce the failure, so its cause is likely and not proven. |
| `sim/audit/`, [interrupted appends](bugs/audit-blames-interrupted-append.md) | P1 covers only acknowledged ticks, and these were listed in a gap. | A writer that discards served ticks, if any host has a fault within two ring depths and the epoch saves no later tick. A run that stops before the fault meets that last condition too. The ticks must still be listed as lost, so a test that allows no loss still fails. |
| `promise_check`, `check_saved_ticks` | A `pending` range may become a loss, and was never reported as saved. | Saved data that is wrongly listed as a `pending` hole at a checkpoint, and is then lost. The checks of loss reasons still see that loss. |
| `promise_check`, `check_gap_reports` | It compared the trigger streams' gaps with an export that has no such stream. Their ticks must still add up to `lost_ticks`. | A loss in `triggered` or `decisions` under tolerated faults, if no record lacks a confirmed slot and the run's statistics agree. Requiring such gaps to lie in an outage would close that. It needs cluster trials first. |

### As strict

| Tests | Why |
|---|---|
| `promise_check/scenario.py`, `report.py` | A failed step no longer ends the scenario, but `check_steps` fails the report. A `verify` without a report is a violation. |
| `test_trigger_dispatch.py`, the lone recorder | It cuts the recorders off from every server, because a relay now bypasses one cut link. The assertions are the same. |
| `test_frame_parser.py` | A new exact answer: the gap of a start extends to a first frame within `latency_s`. Four cases gain that gap, and keep their others. |
| `test_first_dump_files.py` | The seeds and the files of 6 s are the same. None of the seeds is a multiple of 3. |
| `test_formatting.py` | The removed case was that of a removed function. |
| `test_claims.py`, `test_rollback_detector.py`, `test_overload_feedback.py`, `writer_counts.py` | They follow new names. |

### Stricter

| Tests | Why |
|---|---|
| `sim/audit/`, stored gaps | They were ignored or taken for altered data. Now they need a cause in the ledger and an exact total. A supervised slot has no ledger, so only its totals are checked. No cluster test audits a lossy link. |
| `simulation/scenario.py`, `test_idle_writers.py`, `test_fast_logs.py`, `test_stream_writer.py` | They restore what the third review found weaker. |

## Fifth review: settled clusters, starved controllers and the refill

This review is by a model that wrote none of the changes. It read the diff of `tests`, `Makefile`, `.ci` and `docs/guarantees.md` from commit 9c36bbe0 to e514b98b; `src/runctl/sim` did not change.
It ran no test and restored nothing. The trial counts are the authors'.

### Starved controllers

[The new `starve_all_controllers`](bugs/starved-start-depends-on-the-machine.md) is justified, and stricter than that of 9c36bbe0, which raised the CPU share. A start must be refused while health is `degraded`,
so no step can require one at 1% of a core on every machine. Compared with 0.3.1:

| Verdict | What |
|---|---|
| The same | All controllers have 1% throughout. A window must open among the racing operators, the fault then outlasts the ring, and nothing may be lost. The seeds and the checks are unchanged. |
| Stricter | A pause and a resume must succeed during the fault. |
| Weaker | The window that must open is a resume's. One refusal for `degraded` health, of any cause, excuses a missing start, and a passing test does not report that. Only the tests on virtual time require a start. |
| Weaker | An operator who draws a stop sends nothing until the resumed window has outlasted the ring. The fault's longest planned duration is 102 s, and was 132 s. |

It passed ten of ten trials, which does not exclude a rare failure. The stop still needs a starved controller within 90 s. And one request for a start can outlast that deadline, while the followers give up after 120 s.

### Weaker

| Tests | What can now pass | What remains |
|---|---|---|
| Clusters in `/dev/shm` | A sync takes almost no time, so a power loss rarely falls between a write and its sync. O_DIRECT's alignment and the page cache's eviction are not exercised. | No fault is vacuous: the simulator intercepts calls, and counts file sizes and synced lengths. `lab`, `cluster/storage`, the promise check, the benchmarks and the tests of etcd alone stay on disk. |
| The wait for a settled cluster | A bug that needs a fault just after health becomes `healthy`, while leases change or a repair runs. | The promise check does not use the wait. A lease or a repair that never settles now fails the next test of a shared cluster. |
| `console/test_faults.py`, the rack's failure | If the cell's controller is in that rack, a normal flush satisfies the headroom's bound. | The old bound held only through the disk's latency. A new test keeps it, and [the bug](bugs/failover-headroom-lost-with-controller.md) has an expected failure. |
| `conftest.py`, `PYTHONHASHSEED` | Processes that would disagree because their sets have different orders. | Setting the variable overrides it. |
| `test_work_budget.py` | A start may take 33 summaries instead of 32. | No other budget changed. |

### As strict

| Tests | Why |
|---|---|
| `scheduling.py`, `clusters.py`, `evidence.py` | A shared cluster ends only after a failure or its group's last test, and its fixture's final checks still run. Nothing is retried. |
| `test_fault_matrix.py`, corrupt archive | `verify` now runs after the repair and not at a random point of it. The repair must restore the catalogue's SHA-256, which is new. |
| `simulation/test_refill.py`, `unit/log/test_refill.py` | [A new answer](refill.md): a restarted node copies the ticks of a node that is down, and each epoch counts by itself. With every node up, it must still copy nothing. |
| `test_cell_outage.py`, `test_transfers.py`, `test_drain_evidence.py`, `upgrade/load_keys.py` | They follow a new message, error type, signature or format. |
| The other changed files | They gain cases, or change only addresses, directories, random payloads or the evidence of a failure. |

### Stricter

| Tests | Why |
|---|---|
| `test_alarm_causes.py`, `test_shift.py`, `console/test_faults.py` | They filter no alarm. With less than 24 GB of free memory their clusters are on disk again, where a stall can fail them. |
| `simulation/test_refill.py` | Two expected failures became assertions. |
| `lab` | On CI, a lack of memory or disk space fails the tests instead of skipping them. |
| `docs/guarantees.md` | It promises more after an `apply` and for disks that return empty or old, and withdraws nothing. The lent disk that is not refilled is a known exception. |
