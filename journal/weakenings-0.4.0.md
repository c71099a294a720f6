# What 0.4.0 had weakened

A model that wrote none of 0.4.0 compared it (commit d029a6f8) with 0.3.1 (commit 21c2ec3b). It read the diffs of `docs/guarantees.md`, the checkers and the tests that 0.3.1 had, and checked
[the earlier reviews](changed-tests-0.4.0.md). Of `tests/unit` it read only the hunks that remove a test, an assertion or a mark. `starve_all_controllers` and the fixtures' settling and
directories in memory have another review. It ran the tests that it changed, and no real cluster.

| Verdict | Meaning |
|---|---|
| Undone | The promise or check is back, and the test passes. |
| Open bug | The promise is back and the system breaks it. A strict expected failure stands beside the passing test. |
| Still weaker | It is not restored, for the reason given. |
| No weakening | It promises or checks as much as before. |

## Promises

Tests are under `tests/`.

| Weakening in `docs/guarantees.md` | Verdict | Test or reason |
|---|---|---|
| An alert gets the ring's ticks only "at the first read" | Open bug | `simulation/test_expiring_lookback.py`. One grid interval expires. |
| "Standbys that are starved too take longer" | Undone | `simulation/test_starved_controller.py` requires 3 s with one starved and one healthy standby. Without a test: on a real cluster, [it took up to 14.5 s](bugs/starved-controller-keeps-term.md) with standbys at 20% of a core. |
| The limit of two recovering racks replaced the promise that all writers may restart without a control plane | Undone | `simulation/test_lease_succession.py` already restarts all of them. |
| A returning disk can add a second file for some ticks; the expected failure was deleted | Open bug | `unit/archive_control/test_disproved_losses.py`. `download` refuses the files until they are rewritten. |
| `get gaps` lists frequent gaps as totals, although P4 promises exact records | Open bug | `simulation/test_packet_loss.py`. 0.3.1 listed each, and was overloaded by them. |
| `cause_unknown` in place of `no_capacity` while the controller hears no writer | Open bug | `simulation/test_shortage_reasons.py`. 0.3.1 passed. |
| `cause_unknown` in place of `frontend_down` while a rack is silent | Open bug | `simulation/test_loss_reasons.py`. 0.3.1 passed, but blamed the front-end for a partition, which [gives the writers the same answers](loss-reasons-need-evidence.md). A fix needs other evidence, such as the front-end's own. |
| `cause_unknown` in place of `ring_overrun` or `storage_lost` after a recovery of etcd | Open bug | `simulation/test_loss_reasons.py` and `unit/archive_control/test_archive_recovery.py`. 0.3.1 passed the second. |
| An archive file has `cause_unknown` in place of `alert_late` | Still weaker | The file is immutable, and both releases let that reason change. The file of 0.3.1 was then wrong. |
| An HTTP follower without `min_epoch` gets epoch 0 | Still weaker | [No stateless reply](bugs/follower-epochs-decrease.md) has a true epoch that never decreases. 0.3.1 gave one that could decrease. The changelog names the change. |
| A self-triggered stream's late loss is no gap, as a limit of P1 | Open bug | `unit/gateway/test_frame_parser.py` had the expected failure already. The limit is deleted. |
| A ring in a server's memory, and a wrong front-end clock | No weakening | Both releases assume that a front-end keeps its ring. |
| A writer keeps refused ticks for at most a minute | No weakening | 0.3.1 discarded them at once. |
| The limits on trigger records and on clients off Linux | No weakening | The guarantees of 0.3.1 covered neither. |

## Bugs of 0.3.1 that had become limits

| Limit | Verdict | Test or reason |
|---|---|---|
| Full disks under starved controllers lose data | Open bug | `simulation/test_shortage_reasons.py` |
| A stop misses an alert that only unreachable agents hold | Open bug | `simulation/test_unrecorded_alerts.py` |
| An isolated API server captures a repeated alert ID | Open bug | `simulation/test_alert_lookup.py`. The agents could remember the IDs. |
| A request ID without a position applies again after a rollback and a restart | Open bug | `simulation/test_rollback_results.py`. Its case with restarted controllers had been deleted. |
| `limits.cpus` misses brief children without perf events | Open bug | `unit/agent/test_limits.py` |
| A descendant that clears its environment outlives a killed reaper | No weakening | The manual of 0.3.1 also promised only those that inherit `RUNCTL_LAUNCH_ID`. |
| etcd's memory grows by 100 MiB | Still weaker | The limit is deleted, but its test and its checker [are not restored](#real-time-tests-and-their-checkers). |
| An isolated API server captures a muted source's alert | Still weaker | It cannot tell that alert from a supernova's, which it must capture. |
| `data_lost` waits for storage after a power loss of most servers | Still weaker | A partition gives the controller the same silence, and loses nothing. |
| A recovery lists a file whose replacements 0.3.0 released | Still weaker | The release record of 0.3.0 lacks the deciding field. |
| Storage fills if all archivers are too slow | No weakening | The guarantees of 0.3.1 had that row. Its test [is weaker](#real-time-tests-and-their-checkers). |
| Unacknowledged data replaces a forgotten gap | No weakening | The guarantees of 0.3.1 had that row too. |
| Two expected failures with daemons of 0.3.0 were deleted | No weakening | Those daemons can no longer connect. |

## Tests on virtual time

Files are in `tests/simulation/`. No earlier review lists those marked "new".

| Weakening | Verdict | Now |
|---|---|---|
| `test_overload.py`: 78% of saturated links at 1.2 times their capacity, instead of 85% at 1.5 times | Open bug | The old load and limit are a strict expected failure. |
| `test_sharing.py`: new dormant leases are exempt from the limit | Open bug | The old limit is a strict expected failure. |
| `test_proxies.py`: the last writer's unsaved age is 7 s, against 5 s | Open bug | It had its expected failure already. |
| `test_writer_restarts.py`: the client polled `GetLogProgress` instead of `GetSlots` (new) | Still weaker | Add a case that polls `GetSlots`. It was not run in time. |
| `test_loss_reasons.py`: the forgotten loss gained a wait and another reason | Undone | The case of 0.3.1 is back. With the wait, it is the open bug above. |
| `faults.py`, `test_shared_windows.py`, `test_resumed_writer_clock.py`: a dormant writer survives the fault of both writers | Undone | The two files, and 20 seeds of the two mixtures with those faults, also run without dormant leases. |
| `test_auxiliary_writers.py`, `test_leases.py` and the two files of loss reasons ran only without dormant leases | Undone | They also run with the default leases. Three cases of `test_loss_reasons.py` do so only with proxies, in `test_partition_loss_reasons.py`. |
| `test_proxies.py`: the owner's return to its front-end is tested only without dormant leases | Still weaker | It fails with the default leases, and the cause was not examined. |
| `test_work_budget.py`: a start may cost 33 summaries instead of 32 (new) | Still weaker | The counted period includes the command, which now waits for the writers. The idle budget of eight a second is the same. |
| `oracle.py`: a save on a copyset that is declared lost may be uncommitted when its epoch is dropped | Still weaker | No fence can find it, and it must still become `storage_lost`. Restoring it needs a run of the whole simulation. |
| `oracle.py`: the unsaved age omits ticks that a resumed writer inherits | Still weaker | The oracle checks that `replica_count` racks had synced them. Restoring it needs the same run. |
| `commands.py`: every scripted start proposes its window first | No weakening | So does the product, and `test_direct_path.py` also runs without proposals. |
| `test_resumed_writer_clock.py` and `faults.py` no longer age or empty the writer's cache | No weakening | The cache has no leases or clock now. |
| `test_lost_move_events.py`: a kill causes the `failover` event, and not a move (new) | No weakening | A move has its own event, which the same file checks. |
| `conftest.py`: Hypothesis has fixed examples | No weakening | One run tries as many as before. |

## Real-time tests and their checkers

All are **still weaker**, because a change needs repeated trials on real clusters, for which there was no time. Tests are under `tests/`, and `sim/` is in `src/runctl/`.

| Weakening | Edit that restores it |
|---|---|
| `cluster/store/test_store_members.py`: etcd's memory is judged only after its plateau | Copy `test_large_commits_keep_a_member_within_the_growth_limit` from 21c2ec3b, as a strict expected failure with a message on its last assertion. |
| `sim/bench/chaos/resources.py`: the same | In `trial.py`, call `iterate_trends` without `warm_up_counts`. Chaos on `two-cells` is then expected to fail. |
| `cluster/store/test_process_recovery.py`: a follower may lose its checkpoint with etcd and the controllers, if it is told | Add that case with `state["pids"][0] == first_pid` as a strict expected failure. 0.3.1 listed this bug. |
| `cluster/archive/test_slow_archiver.py`: the fault is `slow-disk` instead of `slow-cpu`, and a loss is required (new for the fault) | Add a case with `slow-cpu` at `cpu_percent=1`. The old expected failure was not strict, so it needs a load that always fills storage. |
| `cluster/test_demo_and_bench.py`: `bench noise` may miss its limit on duplicates by any amount | Assert `duplicate_fraction <= MAX_DUPLICATE_FRACTION`. The result varies, so the product must be fixed first. 0.3.1 listed this bug. |
| `cluster/store/test_history_after_recovery.py` and `test_returned_archive.py` expect `cause_unknown` | Add cases that expect `ring_overrun`, as strict expected failures. |
| `cluster/console/test_faults.py`: after a controller's loss, the lowest headroom may be that of a normal flush | Always use `detection_s` in `check_failover_headroom`, once [its open bug](bugs/failover-headroom-lost-with-controller.md) is fixed. `simulation/test_failover_headroom.py` has the expected failure. |
| `cluster/test_fault_matrix.py`: a corrupt archiver gets 60 s more before the wait for health (new) | Move the second wait for `are_archive_copies_intact` after `wait_until_healthy`. |
| `cluster/test_slow_servers.py`: its tests no longer saturate one disk together | Add `slow-disk` to a case with lossy links. The old overlap was an accident. |
| `lab/test_feared_failures.py`: only rejections of epochs that were retired earlier count | Also assert that `stale_write_count` is constant from the same point. That is wrong if a disk stall replaces a lease, so first assert that none was replaced. |
| `lab/test_loaded_rack_loss.py`: the load is about 0.13 instead of 0.36 GB/s | Add a trial at 30% of `mean_relay_bytes_per_s` without limited disks. |
| `sim/audit/log_checks.py`: an interrupted append excuses served ticks | Delete `_list_interrupted_appends`, or require that the fault hit the epoch's writer or copyset. |
| `sim/bench/chaos/monitor.py`, `sim/audit/merge.py`: a halted front-end's loss may be `cause_unknown` | Accept only `frontend_down` in `explains_loss` and `frontend_lost_ticks`, once that bug is fixed. |
| `promise_check/data_checks.py`: a `pending` hole below the saved tick may become a loss | Remove `is_hole` from `check_saved_ticks`, and compare with the traced saves instead. |

The audit's exemptions for supervised front-ends, checksum disks and trigger streams, and those of `check_gap_reports`, apply only to what 0.3.1 lacked. They are no weakening.
No file of `sim/properties` changed. `lab/test_two_core_demo.py` moved to `cluster/` with the same assertions.
