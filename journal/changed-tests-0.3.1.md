# Review of the tests that changed in 0.3.1

A model that wrote none of the changes read each test, helper and checker of 0.3.0 that lost or changed lines up to eb36387, and the diff of the docs.
The verdicts come from reading. Of the files that only gained lines, it read those with at most 12 new lines. Paths are under `tests/`, or `src/runctl/` for `sim/`.

| File | Change | Verdict |
|---|---|---|
| `simulation/test_loss_reasons.py` | Disables proxies in six cases | **Weaker, restored.** `test_partition_loss_reasons.py` runs all six with proxies. Four keep their reason, and two must lose nothing. |
| `cluster/api/test_move_retries.py` | A retry gets the first refusal | Replaced, as strict. It still checks the epoch, and `test_lost_move_events.py` requires the former refusal from the controller. |
| `cluster/archive/test_reading.py` | Repeats an alert until it has a number | Was wrong: a slow etcd gives no number. The export's assertions are unchanged. |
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
case without manifests keeps the old expectation. The assertions are unchanged. The first case does not check which files it releases.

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
| Cluster tests that send an alert | Wait for the dump's number | Were wrong: a slow etcd gives none. Unit tests still require it in the reply. |
| `cluster/processes/test_reboot.py`, `test_run_state.py`, `unit/api/test_repeated_transitions.py`, `promise_check/`, `sim/linearizability/` | A failure is no refusal | As strict. Status 502 needs the same justification as 409. |
| `cluster/cells/test_failures.py` | Colocates the controllers during the run | Stricter: no slot may move then either. |
| `sim/bench/load.py` | The pollers time `degraded` | Was wrong: it did not ask until the alert had returned. The limit is the same. |
| `simulation/test_writer_restarts.py` | A new test with a polling client | The old test is as strict. The new one uses 5.2 ms per work item, because it lost data in 2 of 12 orderings at the old one's 6 ms. |
| `simulation/test_proxies.py` | The fault waits until the writers have the run | Was wrong: `run start` would not yet have confirmed the run. The assertions are the same. |
| `simulation/test_loan_forecasts.py` | Uneven rates: nothing is borrowed in the first second | Was wrong: a second loan for failures that are detected later is correct. One loan must still fit all slots. |
| `simulation/test_move_results.py` | A repeated rebalance returns its first result | Replaced, as strict. Another case keeps the refusal. |
| `unit/agent/test_dumps.py` | An adopted dump outlasts an empty schedule only with its held alert | Was wrong for a cancelled drill. `test_dump_events.py` covers a lost alert file, but not under a monitor of 0.3.0, which keeps no alert. |
| `cluster/store/test_archive_recovery.py` | The rollback waits until the storage nodes have trimmed | Was wrong: it required the loss of ticks that the nodes could still hold. The assertions are the same, but the second before the trim is no longer sampled. |

Each of the ten expected failures in `unit/` and `simulation/` was run, and fails at the assertion that its reason describes. The three in `cluster/` were only read, and match their reasons.

### Tests that 0.3.0 had weakened

| Test | Verdict |
|---|---|
| Two cells on 24 slots (9085350) | Restored: 752 slots, with the original limits and no expected failure. They fail on three or four cores, so each gets ten. |
| The promise check's epochs (45c5025) | Restored for a follower that sends `min_epoch`. Without it they can decrease, which `test_follower_epochs.py` shows as an expected failure. |
| Its earlier alert and resume times | Restored. A backfill is at least 0.5 s, and only combinations beyond the design are exempt from P5. |
| `test_sharing.py` (99e6eda), `test_cold_start_clock.py` (7cd8e2e) | Restored, with the original capacity and assertion |
| `test_repair.py` (56fdeed) | Was wrong, because it raced the repair. Its replacement blocks the repair, and requires both results. |
| Chaos: exhausted cells, total outages, paused memory; `noise` | Restored. No trial has yet been checked for an exhausted cell. |
| Chaos: postponed moves, a paused process's files, added samples | The old rules were wrong: nobody can commit the move or close the files, and a short trial had no verdict. Added samples show little about leaks. |
| `wait_for_moves` (8893c13) | Never weaker. That commit cut the limit from 10 s, and the extra second is a live owner's time to report. |
| `test_slow_seeds.py`, the seeds with 300 slots (84bb88a) | Restored |
| `test_idle_writers.py` (e073e5b) | **Weaker, for a reason:** 0.25 s instead of 0.35 s, at which a standby now helps by design. The delay no longer follows the constant that it tests. |
| `test_overload_health.py` (bedec46) | **Slightly weaker, for a reason:** a starved controller reports no headroom. Such a status may be `healthy` if the last known headroom was at least 6 s. |

## Promises

No promise in `docs/guarantees.md` became weaker. Its new statement that a follower's epochs never decrease holds over HTTP only with `min_epoch` or `epochs`.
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
