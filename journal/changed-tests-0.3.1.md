# Review of the tests that changed in 0.3.1

A model that wrote none of the changes read each test, helper and checker of 0.3.0 that lost or changed lines up to eb36387, and the diff of the docs.
The verdicts come from reading. Of the files that only gained lines, it read those with at most 12 new lines. Paths are under `tests/`, or `src/runctl/` for `sim/`.

| File | Change | Verdict |
|---|---|---|
| `simulation/test_loss_reasons.py` | Disables proxies in six cases | **Weaker, restored.** `test_partition_loss_reasons.py` runs all six with proxies. Four keep their reason, and two must lose nothing. |
| `cluster/api/test_move_retries.py` | A retry gets the first refusal | Replaced, as strict. It still checks the epoch, and `test_lost_move_events.py` requires the former refusal from the controller. |
| `cluster/archive/test_reading.py` | Waits for the dump's number | Was wrong: a slow etcd gives no number. The export's assertions are unchanged. |
| `cluster/cells/test_failures.py` | Two bodies became helpers | As strict |
| `console/test_outcomes.py` | A loss has its own badge | Stricter |
| `promise_check/run_checks.py` | `next` is refused while a pause waits | Replaced, as strict. It accepted a dropped pause, and now requires the refusal. |
| `sim/linearizability/model.py` | The same | The same |
| `promise_check/workload.py` | The follower sends `min_epoch` | As strict. This follower's epochs were not checked before. |
| `promise_check/data_checks.py` | A follower's epochs must not decrease | Stricter |
| `sim/audit/state.py` | Only storage nodes count as lost | As strict. A declared archiver excuses no loss. |
| `simulation/lending.py` | Import | As strict |
| `simulation/test_control_plane_history.py` | Imports, new tests | As strict |
| `simulation/test_mutations.py` | One target moved, and one deletion became `pass` | As strict: the same defects |
| `simulation/test_sharing.py` | A third case, expected to fail | As strict |
| `simulation/test_starved_controller.py` | Imports, a new test | As strict |
| `simulation/test_unknown_state.py` | Also records late replies | Checks more replies for wrong states. Server states may now take 30 s to arrive, so they show nothing about latency. |
| `unit/api/test_apply.py` | Compares entries instead of the store's revision | Replaced, as strict. A refusal is now stored; every other key must keep its value and revision. |
| `unit/api/test_command_line.py` | The same | The same |
| `unit/api/test_shift_work.py` | The same | The same |
| `unit/api/test_checkpoints.py` | Imports, new tests | As strict |
| `unit/api/test_failover.py` | Imports, a new test | As strict |
| `unit/api/test_reconcilers.py` | A stub has another field | As strict |
| `unit/api/test_store_backup.py` | A helper was split | As strict |
| `unit/api/test_token_cache.py` | Another return type | As strict |
| `unit/api/test_uptime.py` | Time before the first record is omitted instead of `unknown` | As exact, for another rule. See below. |
| `unit/controller/test_archive_copies.py` | Deletions and drains need checked copies | Stricter. The fixture sets two evidence flags, which `test_archive_stalls.py` also clears. |
| `unit/controller/test_nodesets.py` | Draws latency classes | Stricter |
| `unit/controller/test_slot_placement.py` | Import | As strict |
| `unit/controller/test_standbys.py` | Import | As strict |
| `unit/node/test_cell_client.py` | Expects `is_partial` | As strict |
| `unit/runs/test_spec_change.py` | Import, new tests | As strict |
| `unit/transport/test_tcp.py` | Protocol version 3 | As strict |
| `unit/etcd/samples/new_keys_loans.json` | New fields in the sample of 0.3.0 | **Weaker, restored.** The original is `loans_0.3.0.json`, which `test_added_fields.py` opens. |

A second such model read the later changes. `unit/controller/test_archive_copies.py` is as strict. In `cluster/store/test_archive_recovery.py`,
a destroyed file whose manifest survives was wrongly expected to end as `healthy` by itself. That case now releases the file first, and a
case without manifests keeps the old expectation. The assertions are unchanged. The first case releases no file of the released run.

## The last changes

An independent model reviewer read every change to an existing test, helper, checker or benchmark after 86bdb527. It ran no real cluster.
Files that the table omits only gained cases or stubs, or lost an `xfail` mark.

| File | Change | Verdict |
|---|---|---|
| `unit/agent/test_limits.py` | Skipped the brief workers where perf events are refused | **Weaker, restored.** The bug remains there, so the case is a strict expected failure again. |
| `unit/sdk/test_clock_steps.py` | An expected failure became `unit/api/test_follower_first_start.py` | Was wrong: its mock advanced without saved data. In a simulated step of an hour between runs, the real position stayed. The replacement is stricter. |
| `simulation/test_outdated_loss_reasons.py` | Runs a writer | Was wrong, and is stricter: 0.2 s instead of 2 s. A loss in the 3 s after an outage is still `frontend_down`. |
| `simulation/test_rollback_limits.py` | Waits for a run controller, and 1 s | Was wrong: it read etcd before the recovery, when the API answers nothing. `test_older_store.py` asks the API. |
| `simulation/test_missed_fence.py`, `test_loan_forecasts.py`, `unit/log/test_dropped_epochs.py` | More cases, or exact results | Stricter |
| `unit/controller/test_archive_overlaps.py` | Marks the file as trimmed again | As strict. The fixture's commit had undone the trim. |
| `unit/controller/test_archive_known_issues.py`, `unit/api/test_restore_known_issues.py` | Moved | Stricter, and the same |
| `cluster/store/test_archive_recovery.py` | `verify` must answer 503 in a recovery; a returned dump has its original losses | Replaced, as strict, and stricter |
| Cluster tests that send an alert | Wait for the dump's number | Were wrong: a slow etcd gives none. **The replacement was weaker, and is restored:** a reply may lack the number only after the server's 1.5 s. |
| `cluster/processes/test_reboot.py`, `test_run_state.py`, `unit/api/test_repeated_transitions.py`, `promise_check/`, `sim/linearizability/` | A failure is no refusal | As strict. Status 502 needs the same justification as 409. |
| `cluster/cells/test_failures.py` | Colocates the controllers during the run | Stricter: no slot may move then either. |
| `sim/bench/load.py` | The pollers time `degraded` | Was wrong: it did not ask until the alert had returned. The limit is the same. |
| `simulation/test_writer_restarts.py` | A new test with a polling client | The old test is as strict. The new one uses 5.2 ms per work item, because it lost data in 2 of 12 orderings at the old one's 6 ms. |
| `simulation/test_proxies.py` | The fault waits until the writers have the run | Was wrong: `run start` would not yet have confirmed the run. The assertions are the same. |
| `simulation/test_loan_forecasts.py` | Uneven rates: nothing is borrowed in the first second | Was wrong: a second loan for failures that are detected later is correct. One loan must still fit all slots. |
| `simulation/test_move_results.py` | A repeated rebalance returns its first result | Replaced, as strict. Another case keeps the refusal. |
| `unit/agent/test_dumps.py` | An adopted dump outlasts an empty schedule only with its held alert | Was wrong: a cancelled drill gives the same input, and must end. **The replacement was weaker, and is restored:** the old assertions now run on an agent that restarts without an alert file. Under a monitor of 0.3.0, which keeps no alert, the two cases cannot be told apart. |
| `cluster/store/test_archive_recovery.py` | The rollback waits until the storage nodes have trimmed | Was wrong: it required the loss of ticks that the nodes could still hold. **The replacement was weaker, and is restored:** two new cases roll back to disks from before the trim, and require every fragment. |

Each of the ten expected failures in `unit/` and `simulation/` was run, and fails at the assertion that its reason describes. The three in `cluster/` were only read, and match their reasons.

### Tests that 0.3.0 had weakened

| Test | Verdict |
|---|---|
| Two cells on 24 slots (9085350) | Restored: 752 slots, with the original limits. They fail on three or four cores, so each gets ten. `cells/test_chaos.py` was an expected failure from 346e3f3b until the cause was fixed. |
| The promise check's epochs (45c5025) | Restored for a follower that sends `min_epoch`. Without it they can decrease, which `test_follower_epochs.py` shows as an expected failure. |
| Its earlier alert and resume times | Restored. A backfill is at least 0.5 s, and only combinations beyond the design are exempt from P5. |
| `test_sharing.py` (99e6eda), `test_cold_start_clock.py` (7cd8e2e) | Restored, with the original capacity and assertion |
| `test_repair.py` (56fdeed) | Was wrong, because it raced the repair. Its replacement blocks the repair, and requires both results. |
| Chaos: exhausted cells, total outages, paused memory; `noise` | Restored. `cells/test_chaos.py` has a trial that exhausts a cell. |
| Chaos: postponed moves, a paused process's files, added samples | The old rules were wrong: nobody can commit the move or close the files, and a short trial had no verdict. Added samples show little about leaks. |
| `wait_for_moves` (8893c13) | Never weaker. That commit cut the limit from 10 s, and the extra second is a live owner's time to report. |
| `test_slow_seeds.py`, the seeds with 300 slots (84bb88a) | Restored |
| `test_idle_writers.py` (e073e5b) | Was wrong, and its replacement is as strict. At the restored 0.35 s, one of three seeds failed, because a standby helps at that age by design. The test uses 0.35 s again. With the former help delay of 0.5 s, only the owner may read. With today's, a standby may read only as a helper and only ticks older than 0.35 s. All nine late cases fail if the idle owner is not woken. |
| `test_overload_health.py` (bedec46) | Was wrong, and its replacement is as strict. With the original text, seven of eight trials on three cores that another cluster shared failed on a null headroom. The three that were traced had a starved cell controller, for which null is the documented answer. No status is skipped now: one without a headroom counts with the lowest that is possible since the last known one. The test fails if such a status is `healthy`. On those shared cores, one of five trials saw a headroom below 0.5 s only after the first loss, which fails the unchanged assertion. |

## Files that had no verdict by name

A third independent model reviewer compared these with eb3f2df. It also removed the fixes of the tests that had never been seen to fail. Each bug's
file has that result under "Without the fix".

| File | Change | Verdict |
|---|---|---|
| `sim/bench/chaos/actions.py`, `promise_check/recorder.py`, `sim/linearizability/workload.py` | Accept status 502 | As strict. It was a refusal before, and needs the same justification. |
| `sim/bench/chaos/resources.py` | Measures a paused process's memory | Stricter |
| `sim/bench/chaos/tolerance.py` | A cell may be exhausted | Stricter |
| `sim/bench/chaos/schedule.py` | `group-outage` is its own kind | Stricter. A seed draws other faults than before. |
| `sim/bench/chaos/monitor.py`, `sim/bench/noise.py` | Fewer outages excuse a move, and the cells' terms count | Stricter |
| `cluster/cells/conftest.py`, `support/cells.py` | Deleted, and the `two-cells` profile | Stricter: 752 slots |
| `cluster/cells/test_operations.py` | A refused move across cells | Stricter |
| `cluster/cells/test_chaos.py` | 752 slots, and a timeout of 500 s instead of 400 s | As strict as before 9085350, which had both |
| `cluster/store/test_store_members.py` | New tests; sizes count only from the last write's revision | Stricter. An older status could end the wait before the database had grown. |
| `cluster/upgrade/test_upgrade.py` | A sample of 0.3.0, and a restore | Stricter |
| `cluster/upgrade/create_version_2_sample.py` | Waits longer, and names the sample by its version | As strict. It asserts nothing, and the old samples are unchanged. |
| `promise_check/scenario.py` | Repeats a late backfill, and records save times | Stricter. A late attempt passed without a backfill. |
| `promise_check/test_checks.py` | More defects | Stricter |
| `simulation/agent.py` | Keeps synced run state, and serves its spec | As strict. The real agent does both. |
| `simulation/scenario.py` | Four seeds in 1,000 have 300 slots | Stricter. Two have one cell, and two may have several. |
| `cluster/archive/test_large_requests.py`, `test_late_lookback.py`, `test_retention.py`, `processes/test_live_time.py`, `runs/test_alert_delivery.py`, `test_commands.py`, `test_faults.py`, `storage/test_drain.py`, `store/test_older_store.py`, `test_hardware.py`, `support/run_checks.py` | Wait for the dump's number | **Weaker, restored.** They accepted any reply without a number. `send_checked_alert` accepts one only after 1.5 s. |
| `simulation/test_outdated_loss_reasons.py` | An expected failure became a test with a writer | Was wrong, and is stricter. The old one gave the tracker no reply before the outage. The file is new in 0.3.1. |
| `unit/controller/test_eviction.py` | A new test | As strict |
| `simulation/test_followers.py`, `test_pending_reads.py`, `alert_path.py`, `support/memory_store.py`, `support/scheduling.py`, `unit/sdk/test_slot_follower.py`, `unit/controller/test_follower_lag.py`, `test_trigger_readiness.py` | Stubs, helpers and new cases | As strict |
| `unit/api/test_alert_acknowledgement.py`, `test_run_commands.py`, `test_unavailable_cell.py`, `unit/etcd/test_format.py` | Imports and new tests | As strict |

### Changes after 814e0808, up to 48c22fc8

Files that the table omits only gained tests or stubs, or lost an `xfail` mark.

| File | Change | Verdict |
|---|---|---|
| `sim/bench/chaos/descriptors.py` | An etcd member is exempt for three connections per client | Was wrong: a new leader gains them without a leak. As strict, because the client's count still has them. |
| `simulation/test_move_results.py` | A controller is killed in a rebalance, instead of a prepared record | Stricter |
| `unit/controller/test_archive_recovery_order.py` | Checked the catalogue only after the removal of duplicates | **Weaker, restored.** It passed without the wait for inventories. |
| `unit/controller/test_damaged_release_records.py` | A record that nothing verifies lets no tick be trimmed | Stricter. The old expectation remains for the ranges that it claims. |
| `simulation/test_lease_succession.py` | An expected failure moved here, and waits until the writers have the run | Was wrong: `run start` would not yet have confirmed the run. Stricter: four cases instead of one. |
| `simulation/test_writer_restarts.py` | Reserves no epochs; the polled test has 6 ms again, and two seeds | Stricter. Its four tests of a busy controller also passed once with reserved epochs. |
| `simulation/oracle.py`, `sim/audit/log_assembly.py`, `unit/controller/test_grants.py` | A lease's reserved epochs count as listed | As strict. The oracle also requires one incarnation per epoch. |
| `simulation/faults.py` | One more fault | Stricter. A seed draws other faults than before. |
| `simulation/test_missed_fence.py` | Every restart count on both streams | Stricter |
| `simulation/test_loan_forecasts.py` | The new test of an isolated slot stops the lender's controllers during the crashes | As strict. That only sets up the slot without an owner, and the test fails without its fix. |
| `unit/controller/test_archive_stalls.py` | Runs the new check of losses before a deletion | As strict |
| `simulation/loaded_dump.py`, `test_overload.py`, `test_loan_forecasts.py` | Count leases instead of epochs | As strict. Every lease takes exactly four epochs, and the limits are the same. |
| `unit/storage/test_log_format.py` | The newer version is 4 | As strict |

### The third reviewer's own changes, and those up to b490ba8a

A fourth independent model reviewer read every change after 814e0808 to a test, fixture, oracle or check that existed then, and agrees with the table above
except where this one differs. It ran no real cluster, so the verdicts on `cluster/` and `console/` come from reading.

| File | Change | Verdict |
|---|---|---|
| `cluster/store/test_archive_recovery.py` | After it failed once, `wait_until_dump_is_restored` also waits until no tick is pending | **Weaker, restored** in 2257d20c. The wait hid that `verify` said "was lost with archive file" while a returned copy was checked. Its first report must be right again. |
| `cluster/cells/test_failures.py` | Waits for the dump's number after a plain `send_alert` | **Weaker, restored.** `check_row_loss_in_dump` accepted any reply without a number. It now uses `send_checked_alert`. |
| `unit/api/test_checkpoints.py` | A store without `replica_epoch` no longer refuses a replica | Was wrong: a store from before the first placement looks the same. **The replacement was weaker, and is restored:** it dropped the replica that 0.3.0 had removed. `simulation/test_replica_epoch.py` requires the controller to cover it, and fails without that code. |
| `simulation/test_idle_writers.py` | Three cases instead of one | Was wrong, and is as strict. One case has the original delay, help delay and assertion. |
| `cluster/test_overload_health.py` | A status without a headroom counts with the lowest possible one | Was wrong, and is as strict. Every original assertion again covers every status. |
| `support/run_checks.py`, `cluster/runs/test_faults.py` | A reply may lack the number only after 1.5 s | Stricter |
| `cluster/store/test_outdated_bundle.py` | Searches only the output after the wipe, and requires the wait | Stricter |
| `cluster/store/test_archive_recovery.py` | Two new cases; a fixture deletes the agents' copies of the losses | As strict. Otherwise the agents could supply the losses that the archive must supply. |
| `unit/controller/test_archive_recovery_order.py` | Checks before and after the removal of duplicates | Stricter |
| `unit/agent/test_dumps.py`, `unit/archive/test_scrub.py`, `promise_check/test_checks.py` | New cases, and a split helper | Stricter |
| `promise_check/test_backfill_step.py`, `unit/sim/test_noise_terms.py`, `unit/sim/test_paused_memory.py` | New files | Stricter. Each asserts an exact result of the real function. |
| `cluster/archive/test_reading.py` | A comment | As strict |
| `sim/bench/chaos/descriptors.py`, `unit/sim/test_descriptors.py` | An etcd member is exempt for three connections per client | Was wrong, and is as strict for leaks. The exemption is bounded, and a fourth connection or one without a live peer still counts. |
| `simulation/test_move_results.py` | A real kill instead of a prepared record | Was wrong, and is stricter. A record without a plan now means no moves. The refusal, the `failed` record and every slot's owner are checked. |
| `simulation/oracle.py`, `sim/audit/log_assembly.py` | A lease's reserved epochs count as listed | As strict. They leave the record with their lease, and are checked then. The oracle's new check is off after a rollback of the store. |
| `support/leases.py` | Counts leases as `last_epoch // 4` | As strict. The only grant of a new epoch reserves three more. |
| `unit/controller/test_archive_stalls.py`, `test_disproved_losses.py` | A withdrawn file has a replacement before it is deleted | Were wrong: they required the deletion of a last copy. The assertions are the same, and new cases require that the file stays. |
| `unit/controller/test_archive_copies.py`, `simulation/agent.py` | Stubs | As strict |
| `simulation/virtual_cluster.py` | Readout processes have a cache file | As strict for the old tests. It survives a power loss, which the real file may not. `test_writers_resume_after_their_servers_reboot` fails if the file is lost. |
| `cluster/store/test_store_members.py` | Waits for the expected processes too | As strict. The final assertion is the same. |
| `cluster/cells/test_chaos.py`, `cluster/store/test_history_after_recovery.py` | Lost an `xfail` mark | Stricter |
| `simulation/test_rollback_limits.py` | The reason of an `xfail` mark | As strict |
| `cluster/test_demo_and_bench.py` | A new expected failure | The old tests are as strict. The mark has no `raises`, so it also hides a crash or a timeout of the benchmark. |
| `sim/bench/chaos/trial.py` | Reports `loan_count` | As strict |
| `unit/etcd/samples/new_keys_command_results.json`, `new_keys_loans.json` | New fields | As strict. The sample of 0.3.0, `loans_0.3.0.json`, is unchanged. |
| `cluster/processes/test_dump_events.py`, `test_failed_servers.py`, `test_records.py`, `test_rollouts.py`, `cluster/store/test_process_recovery.py`, `cluster/test_control_plane_outage.py`, `console/test_alerts.py`, `test_commands.py`, `test_overview.py` | New tests | As strict |
| `simulation/test_alert_lookup.py`, `test_control_plane_history.py`, `test_lease_succession.py`, `test_long_outages.py`, `test_lost_move_events.py`, `test_outdated_loss_reasons.py`, `test_returning_installation.py`, `test_slow_disks.py`, `test_starved_controller.py` | New tests | As strict |
| `unit/api/test_reconcilers.py`, `unit/controller/test_archive_overlaps.py`, `test_rollouts.py`, `test_trigger_readiness.py`, `unit/etcd/test_added_fields.py`, `unit/frontend/test_cluster_clock.py`, `unit/log/test_commit.py`, `test_dropped_epochs.py`, `test_writer.py`, `unit/runs/test_notices.py`, `test_spec_change.py`, `unit/sdk/test_slot_follower.py`, `unit/storage/test_samples.py` | New tests, and helpers with the same defaults | As strict |
| `cluster/processes/test_live_time.py` | The outage is measured from before the pause instead of after it | Was wrong: the outage begins before the injection returns. The tolerance of 2 s is the same, but its origin is earlier by the injection's duration. |
| `cluster/console/test_faults.py` | Waits for the search before a click | Was wrong: the rows could move during the click. The assertions are the same. |
| `simulation/test_lease_succession.py` | A resumed owner's status has no `pid` | Stricter |
| `cluster/processes/test_removed_slots.py`, `unit/api/test_follower_shares.py`, `test_restored_generations.py`, `unit/controller/test_recovered_rollouts.py` | New tests, split helpers and a stub | As strict |

## Promises

Commit 71c5452c weakened one promise in `docs/guarantees.md`: an alert got only the ticks that stay in the ring long enough to be read, instead of
every tick that the rings still hold. Commit 7ab8f56b restored the sentence. That page's new statement that a follower's epochs never decrease holds over HTTP only with `min_epoch` or `epochs`.
These statements in other pages are weaker than in 0.3.0:

| Page | 0.3.0 | 0.3.1 |
|---|---|---|
| `archive.md` | All files are reread daily. | At 20 MB/s, with a day between passes. The rate is unchanged, and no test shows the shortfall. |
| `archive.md` | `download --dump` had no check for completeness. | It exits with 1 for a partly archived dump, which can stop an existing script. |
| `processes.md` | `limits.cpus` had no such exception. | It misses CPU time of children whose parent ignores SIGCHLD. `test_limits.py` has an expected failure. |
| `processes.md` | Every replica yields the CPU to the daemons. | Only those with `api_role: viewer` do. |
| `monitoring.md`, `run-control.md` | Time before the first record was dead time. | It is omitted, so the same period can have a higher live fraction. |
| `monitoring.md` | `stale_write_count` had no null case. | It is null while a cell has no controller. |
| `security.md` | `token revoke admin` had no exception. | In the phase `prepare`, the first one spares the new token. |
| `store.md` | No such conditions | Commands and lists need a run controller's answer after an API server starts or loses etcd. A first boot can need another server. A recovery's losses wait for every archiver. |
| `run-control.md`, `configuration.md` | Accepted | `run next` during a deferred pause, and several kinds of `apply`, are refused. |

After that review, `cells/test_failures.py` was given `send_checked_alert`, and the noise benchmark's mark `raises=AssertionError`, as the reviewer proposed.

## Changes after 03285890, up to 1d0895e2

Another independent model reviewer read these changes and ran no test.

| File | Change | Verdict |
|---|---|---|
| `cluster/store/test_archive_recovery.py` | Waits up to 10 s for run 2's pending ticks after a rollback, instead of requiring them in the first answer | **Weaker, restored** in db06e845. It accepted `pending_ticks=0` before the first fence. The source is fixed, and the first answer must have pending ticks again. |
| `cluster/store/test_process_recovery.py` | Reads the conditions from a status without `controller_unavailable` | Was wrong. The assertion is the same, and stricter for `is_halted=False`. `store_unavailable` replaces that key when etcd is unavailable too, so the filter now uses `OUTAGE_KEYS`, which has both. |
| `unit/controller/test_process_alarms.py` | A helper for several replicas, and a new test | Stricter. The old cases have the same inputs and assertion. The code before d7fd1e50 would fail all three new assertions. |

The failed assertion's `pending_ticks=0` agreed with the source before db06e845 and with the log, but the log has no reports, so the cause is inferred:

1. A writer keeps a run's extents until an assignment brings the new final tick, up to 5 s after its commit. An idle owner goes on reporting them.
   Run 2 settled 2.9 s before the rollback, and the cell's term ended 4.4 s after it settled.
2. The next term accepts reports during its recovery, so it counts run 2 as saved. That is true: the run was saved and archived.
3. The first fence commits the forgotten trim. The ticks are then unexamined, and so `pending`. The new epochs can be visible before that commit.

The API reads `REBUILD` and `ARCHIVE_REBUILD` first and the trims after the progress, and both keys are written with the restored run, so no order of these reads gives 0.
Ticks of unknown state give null. Since db06e845, a settled run's ticks are `pending` before the fence too, as `docs/store.md` says.

One other path gave 0, and did not cause this failure. If neither the API server nor a cell's controller knows the detector time, `fetch_present_tick` returns the highest saved tick.
After a rollback, that can precede a stopped run, whose ticks then counted as future ones. Since db06e845, the accounting uses at least the control record's last tick, and a settled
record's `stop_tick`. `test_stopped_run_is_pending_after_a_rollback_without_the_detector_time` in `unit/api/test_run_commands.py` covers it.

## Changes after 1d0895e2, up to 220fe8d4

Another independent model reviewer read all 41 modified files. It ran the changed test of `test_shared_windows.py` and all of `test_follower_shares.py`. The other verdicts come from reading.

| File | Change | Verdict |
|---|---|---|
| `cluster/test_overload_health.py` | The wait also ends on a starved controller's `degraded` status without a headroom; polling starts with the injection | Was wrong: a starved controller can report no headroom until after the loss. The first replacement was weaker: `cell_unavailable` alone gave `degraded` and the refusal of `next`. As two reviewers prescribed, that path now requires the warning of an overrun. It can still end the wait earlier than a reported headroom would. With a known headroom it is as strict. |
| `simulation/test_shared_windows.py` | Waits until the writers confirm the run's start | Was wrong, and is as strict: an unconfirmed start promises no capture. It passes with `SEED_OFFSET` 0 to 2, and fails with all three once the broadcast of alerts to peers (db5888cf) is removed. The failure at offset 0 is a P1 loss. |
| `promise_check/compound_scenario.py` | Killed writers must lose nothing; paused writers take the step that expects a loss | Was wrong: killed writers resume their leases. Stricter for the kill. The pause keeps the loss reason, the look-back and `unconfirmed_slots`. |
| `cluster/store/test_archive_recovery.py` | No wait for run 2's pending ticks, or for 0 pending ticks before `verify` | Both assertions are restored, and stricter. `verify` is repeated only while it is unavailable, and the exact loss is required afterwards. |
| `cluster/store/test_process_recovery.py` | Filters by `OUTAGE_KEYS` | Confirmed, stricter. Neither kind of outage status can satisfy `is_halted=False`. |
| `cluster/cells/test_failures.py` (against eb3f2df) | `send_checked_alert` | Confirmed. A reply may lack the number only after the server's 1.5 s, and the dump must still be `complete`. |
| `cluster/store/test_history_after_recovery.py` | Waits for the dump's number | Was wrong, and is as strict, by the same rule |
| `cluster/processes/test_dump_events.py` | A null `present_tick` continues the wait | Was wrong: it raised `TypeError`. The condition and timeout are the same. |
| `unit/api/test_follower_shares.py` | Two expected failures became passing tests | Stricter. The API must return exact positions, including the old case's 100 beside 10. The share keeps its old case, and a token without a partition has a new test. |
| `unit/api/test_checkpoints.py` | Tokens have the agent's real claims | As strict |
| `unit/controller/test_process_alarms.py` | One replica per problem; new tests | As strict |
| `unit/etcd/samples/new_keys_replica_progress.json` | Gains `dropped_ticks` | As strict. It is no sample of 0.3.0. |
| `simulation/test_followers.py` | A split helper, a new test | As strict |
| `sim/bench/failover.py` | The supervisor times the fault | As strict. The delay's distribution and `is_fault_late` are the same. |
| `sim/cluster.py`, `sim/host/supervisor.py` | `inject_fault_at` | As strict. Throttles keep switching during its wait. |
| `sim/host/machines.py` | One scan of `/proc` for all names | As strict: the same processes |
| `unit/capacity/test_relocation.py` | New tests | The old tests are as strict. The new `xfail` mark has no `raises`, so it also hides a crash. |
| `cluster/processes/test_removed_slots.py`; `simulation/test_control_plane_history.py`, `test_declared_nodes.py`, `test_lease_succession.py`, `test_outdated_loss_reasons.py`, `test_relocation.py`, `test_resumed_writer_clock.py`, `test_store_rollback.py` | New tests and imports | As strict |
| `unit/agent/test_dumps.py`; `unit/api/test_restored_generations.py`, `test_run_commands.py`, `test_verify_in_recovery.py`; `unit/controller/test_agent_spec_order.py`, `test_archive_recovery.py`, `test_archive_recovery_order.py`, `test_disproved_losses.py`, `test_release_without_records.py`, `test_transition_plan.py` | The same | As strict |
| `unit/etcd/test_added_fields.py`; `unit/log/test_commit.py`; `unit/readout/test_capture.py`; `unit/runs/test_accounting.py`, `test_alert_commit.py`, `test_stored_formats.py` | The same | As strict |

## The upgrade tests

`cluster/upgrade/test_upgrade.py` now deletes the controllers' and writers' state files of the empty cluster into which it loads a sample. Once, a cell controller had
saved its slot version in time, and rightly took the sample's store for an older one. No assertion changed, and an independent model reviewer found it as strict.
