# What 0.4.0 promises beyond 0.3.1

A model that wrote none of 0.4.0 compiled this list from `README.md`, `CHANGELOG.md` and `docs/` at commit d029a6f8. It has what is new or stronger than the promises of 0.3.1.
It was compared with a summary of those, so a few details may be older. Times and counts are for the default configuration.

The list comes from reading, and no test was run for it. Tests are under `tests/`, and were matched mostly by their names and by searching for the promise's identifiers.
So a named test checks the promise's main case, not every clause or figure, and "none" means that the search found none. † marks a promise to which the [known issues](../docs/known-issues.md) of that commit have an exception.

## Failures without a control plane

| ID | Promise | Page | Test |
|---|---|---|---|
| RACK1 | While `tolerated_rack_loss_count` is 2, any two racks may fail, together or in turn, with or without a control plane, and no data is lost. | [guarantees](../docs/guarantees.md) | `simulation/test_two_racks.py` |
| RACK2 | Status gives that count as 0, 1 or 2. It is 2 only with three working writers per slot, spare capacity and storage in `replica_count` + 2 racks. A count of 1 does not lower health. | [monitoring](../docs/monitoring.md) | `simulation/test_two_racks.py` |
| RACK3 | Each slot has an auxiliary writer in a third rack, which uses no capacity while dormant. It saves about 1.2 s after the owner and the standby fail, without a controller. | [guarantees](../docs/guarantees.md), [architecture](../docs/architecture.md) | `simulation/test_two_racks.py`, `simulation/test_auxiliary_writers.py` |
| RACK4† | Without a control plane, any process, server or rack may restart any number of times without a loss, if at most two racks of five or more, or one of three or four, are down or recovering at once. | [guarantees](../docs/guarantees.md) | `simulation/test_rejoin.py`, `simulation/test_two_racks.py` |
| RACK5† | A restarted storage node admits a lease's appends only after it has merged the fences of three ready nodes, so a stale epoch stays refused. No two starts of a writer get one epoch. | [architecture](../docs/architecture.md) | `unit/storage/test_rejoin.py`, `unit/storage/test_rejoin_model.py` |
| RACK6† | A node that returns with an empty or old disk refills it without a controller. Saved data is lost only if all its copies are destroyed before one is restored. | [guarantees](../docs/guarantees.md), [architecture](../docs/architecture.md) | `simulation/test_refill.py`, `unit/log/test_refill.py` |
| RACK7 | A start, resume, include or rollover that etcd applies only after an outage loses nothing on the writers that it has reached. | [guarantees](../docs/guarantees.md) | `simulation/test_proposals.py` |
| RACK8 | After an `apply` that raises `replica_count`, health is `at_risk` until every unarchived extent has the new number of copies. | [guarantees](../docs/guarantees.md), [storage](../docs/storage.md) | `simulation/test_raised_replica_count.py` |
| RACK9 | While any slot declares no rate for its dump stream, half of each disk is reserved for dumps. | [storage](../docs/storage.md) | `simulation/test_undeclared_rates.py` |
| RACK10 | A writer's first copy goes to a disk of its own server. It uses TCP if the Unix socket is missing, and that node's failure loses nothing. | [data-path](../docs/data-path.md) | `cluster/storage/test_local_copy.py`, `unit/transport/test_local_sockets.py` |
| RACK11 | A writer holds about 288 MiB in flight, plus what its disks' latency requires. | [data-path](../docs/data-path.md) | `unit/readout/test_fast_logs.py` |
| RACK12 | If a firewall drops the writers' UDP heartbeats, they use TCP. | [data-path](../docs/data-path.md) | none |

## Alerts, dumps and losses

| ID | Promise | Page | Test |
|---|---|---|---|
| LOSS1† | An alert gets every tick that the rings hold at the first read, normally within 0.1 s of its acceptance, also with busy disks or a silent etcd. | [guarantees](../docs/guarantees.md) | `simulation/test_expiring_lookback.py` |
| LOSS2 | `run stop` and `run pause` warn with `alerts_unchecked` if agents in `replica_count` storage racks are silent. | [run-control](../docs/run-control.md) | `unit/api/test_alert_acknowledgement.py`, `unit/run_control/test_silent_alert_holders.py` |
| LOSS3 | A loss reason that names a cause has evidence for that tick. Any other loss is `ring_overrun` or `cause_unknown`. | [guarantees](../docs/guarantees.md) | `simulation/test_loss_reasons.py`, `unit/readout/test_loss_reasons.py` |
| LOSS4 | A front-end's silence is `frontend_down` only if a server in every other rack answers that it has not heard it. | [clocks](../docs/clocks.md) | `unit/frontend/test_witnesses.py`, `simulation/test_loss_reasons.py` |
| LOSS5 | Frequent short gaps are `packet_loss`. Exports, archive files and followers have each with its exact bounds, and `get gaps` has their exact sum as `missing_ticks`. | [frontend-protocol](../docs/frontend-protocol.md) | `simulation/test_packet_loss.py`, `cluster/test_supervised_frontends.py` |
| LOSS6† | A total that is cut has `is_estimated`, and its run or dump has `is_loss_estimated`. | [guarantees](../docs/guarantees.md), [run-control](../docs/run-control.md) | `unit/api/test_gap_totals.py` |
| LOSS7 | A dump is `unreadable` while one of its archive files has no readable copy. `is_loss_known` is false whenever `lost_ticks` is only a lower bound. | [run-control](../docs/run-control.md) | `cluster/archive/test_unreadable_file.py`, `unit/runs/test_accounting.py` |
| LOSS8 | A dump whose alert is recorded late lists all its losses. | [CHANGELOG](../CHANGELOG.md) | `simulation/test_late_recording.py` |
| LOSS9 | A new archive file has `cause_unknown` where `get gaps` and `export` give `alert_late`. | [archive](../docs/archive.md) | `cluster/store/test_late_alert_reasons.py` |

## Triggered readout

| ID | Promise | Page | Test |
|---|---|---|---|
| TRIG1 | Each accepted trigger gives exactly one record, which is complete or names the missing slots, ticks and reasons. | [guarantees](../docs/guarantees.md) | `cluster/test_triggered_capture.py`, `simulation/test_trigger_streams.py` |
| TRIG2† | A record is `complete` only if saved fragments cover its window on each slot. It becomes `incomplete` if saved data is lost later. | [guarantees](../docs/guarantees.md) | `unit/records/test_assembly.py`, `unit/api/test_trigger_records.py` |
| TRIG3 | `accepted` means that two front-ends have recorded the decision, or one if no second answers. It survives any one failure. | [triggered-readout](../docs/triggered-readout.md) | `simulation/test_trigger_dispatch.py` |
| TRIG4 | A repeat with the same ID and tick makes no second record, on any API server and across a front-end's restart. | [triggered-readout](../docs/triggered-readout.md) | `simulation/test_trigger_dispatch.py`, `unit/ring/test_cutter.py` |
| TRIG5† | Each trigger that is refused in a run is counted as dead time, with its reason. A prescaled one is not. Status, `describe run`, the console and the metrics show the counts. | [triggered-readout](../docs/triggered-readout.md) | `unit/api/test_trigger_statistics.py`, `console/test_triggers.py` |
| TRIG6 | `max_rate_hz` limits all senders together, and a burst of 2 s at that rate passes. | [configuration](../docs/configuration.md) | `simulation/test_trigger_dispatch.py` |
| TRIG7 | A record belongs to one run of one partition, and omits excluded slots. A decision may arrive up to `ring_depth_s` after a stop or pause. | [triggered-readout](../docs/triggered-readout.md) | `unit/api/test_trigger_planner.py`, `unit/runs/test_trigger_streams.py` |
| TRIG8 | Triggers need neither etcd nor a controller. | [triggered-readout](../docs/triggered-readout.md) | `cluster/test_triggers_without_control_plane.py` |
| TRIG9 | The loss of a rack or an API server delays one reply by about 0.1 s. A front-end behind a cut link gets its decisions through a readout process. | [triggered-readout](../docs/triggered-readout.md) | `simulation/test_trigger_dispatch.py`, `unit/api/test_triggers.py` |
| TRIG10 | Triggered data never uses the dump reserve, and records become incomplete before a dump loses a tick. | [guarantees](../docs/guarantees.md) | `simulation/test_trigger_streams.py`, for the disks' rate |
| TRIG11 | A front-end that cannot cut works in runs and dumps as before, and triggers on its slots are `cannot_cut`. | [frontend-protocol](../docs/frontend-protocol.md) | `unit/frontend/test_trigger_reads.py`, `unit/api/test_triggers.py` |
| TRIG12 | `trigger` exits with 1 after a refusal, and with 3 after `outcome_unknown`. Roles and mutes apply as to alerts. | [triggered-readout](../docs/triggered-readout.md) | `unit/api/test_triggers.py` |
| TRIG13 | Records are numbered from 1 in tick order. A number is null while an earlier trigger can arrive, and then never changes. | [trigger-records](../docs/trigger-records.md) | `unit/records/test_assembly.py`, `unit/api/test_trigger_records.py` |
| TRIG14 | `export --triggers` writes one HDF5 file, whose name ends in `_pending` unless its records are final. Archive files give the same records. | [trigger-records](../docs/trigger-records.md) | `unit/api/test_trigger_records.py`, `cluster/archive/test_trigger_records.py` |
| TRIG15 | `verify --run` checks the records too. | [trigger-records](../docs/trigger-records.md) | `unit/analysis/test_trigger_records.py` |
| TRIG16 | Listing is refused if it needs released files. `store restore` brings back the counts of released records. | [trigger-records](../docs/trigger-records.md) | `unit/api/test_trigger_records.py` |

## Front-ends

| ID | Promise | Page | Test |
|---|---|---|---|
| RING1 | `frontend udp` and `runctl.ring` store frames unchanged, and frames need not be aligned to the grid. | [frontends](../docs/frontends.md) | `cluster/test_supervised_frontends.py`, `unit/ring/test_open_frontend.py` |
| RING2 | Rings and confirmed decisions survive a restart of the front-end's process. | [frontends](../docs/frontends.md), [ring-layout](../docs/ring-layout.md) | `unit/gateway/test_frontend_commands.py`, `unit/ring/test_cutter.py` |
| RING3 | In a continuous stream, each missing frame is a gap. Late, early, duplicate and oversized frames each have a counter. | [frontends](../docs/frontends.md) | `unit/ring/test_stream_writer.py` |
| RING4† | In a self-triggered stream, a restart, a stall, kernel drops, skipped sequence numbers and `mark_loss` make a gap, and silence alone makes none. | [frontends](../docs/frontends.md) | `unit/gateway/test_frame_parser.py`, `unit/gateway/test_receiver_stall.py` |
| RING5 | A producer never waits, and a stream at its declared rate overwrites nothing within the ring depth. A reader never accepts overwritten bytes. | [ring-layout](../docs/ring-layout.md) | `unit/ring/test_ring_file.py` |
| RING6 | `frontend serve` serves files that any program writes in layout version 1. A stream that lags delays no other. | [ring-layout](../docs/ring-layout.md) | `unit/ring/test_ring_file.py`, `unit/ring/test_open_frontend.py` |
| RING7 | `frontend replay` plays files in a loop at their recorded pace, with their losses as gaps. | [frontends](../docs/frontends.md) | `unit/gateway/test_frontend_commands.py` |
| RING8 | Status lists the slots whose rings are in a server's memory, and `drain` refuses that server until they are excluded. | [frontends](../docs/frontends.md) | `cluster/test_supervised_frontends.py` |
| RING9 | `reboot` refuses that server too, `restart cluster` skips the front-end, and an `apply` does not restart it during a dump. | [frontends](../docs/frontends.md) | none |
| RING10 | `doctor --frontend` checks a front-end with only its key. | [frontend-protocol](../docs/frontend-protocol.md) | `unit/ring/test_open_frontend.py` |

## Reading data, and the archive

| ID | Promise | Page | Test |
|---|---|---|---|
| DATA1 | `runctl.analysis` returns each fragment once, even if files overlap. Ticks in no file are a `no_file` gap, and a wrong checksum raises `DamagedFileError`. | [archive](../docs/archive.md) | `unit/analysis/test_open_files.py`, `unit/analysis/test_trigger_records.py` |
| DATA2 | `export --dump latest --first D --wait` waits for the first D of the latest dump, and exports it. | [archive](../docs/archive.md) | `cluster/archive/test_reading.py` |
| DATA3 | A dump's first archive files are short, and appear within seconds. | [archive](../docs/archive.md) | `simulation/test_first_dump_files.py` |
| DATA4 | `download --run` exits with 1 unless the run has ended and is completely archived. | [archive](../docs/archive.md) | `cluster/archive/test_partial_download.py` |
| DATA5 | `download` deletes a file whose sync fails, and checks an earlier attempt's bytes on the disk, not in the page cache. | [archive](../docs/archive.md) | `unit/client/test_failed_syncs.py` |
| DATA6† | Files that share ticks are rewritten until each tick is in one. Until then, `download` takes them only by name, and `release` only together and with `--force`. | [archive](../docs/archive.md) | `simulation/test_archive_rewrites.py`, `unit/archive_control/test_archive_rewrites.py` |
| DATA7 | Without `--force`, `release` refuses an unmarked file that holds a run with other marked files, was rewritten or has cancelled a loss. | [archive](../docs/archive.md) | `unit/archive_control/test_release_without_records.py`, `unit/archive_control/test_archive_rewrites.py` |
| DATA8 | Nothing is released while an alert awaits its record in etcd. | [archive](../docs/archive.md) | `unit/archive_control/test_archive_overlaps.py` |
| DATA9 | An archiver's copies stop counting after 3 s if it is down or cannot write, 10 s if it sends no report, and 30 s if a write hangs. Health is `at_risk` while a trimmed file lacks a confirmed copy. | [archive](../docs/archive.md) | `simulation/test_archive_health.py` |
| DATA10 | The console's "Mark all copied" marks only the files that it lists. | [CHANGELOG](../CHANGELOG.md) | `console/test_outcomes.py` |

## etcd and request IDs

| ID | Promise | Page | Test |
|---|---|---|---|
| STORE1† | A request ID with a history position is never applied twice. If its result may be lost or pruned, a repeat gets status 410 and exit code 3. The clients append the position themselves. | [api](../docs/api.md) | `unit/api/test_request_expiry.py` |
| STORE2 | Every value has a checksum. A damaged one is read from another member, or the read fails. | [store](../docs/store.md) | `unit/etcd/test_value_checksums.py` |
| STORE3 | Each member checks 1,000 of its keys every 10 s, and rejoins if one is damaged and all members vote. | [store](../docs/store.md) | `cluster/store/test_damaged_value.py` |
| STORE4 | The run state is `unknown` until a run controller has confirmed that the store is current. | [monitoring](../docs/monitoring.md) | `unit/api/test_reads_after_rollback.py` |
| STORE5 | A recovery raises forgotten `data_lost` alarms again, also if the controllers have restarted. | [store](../docs/store.md) | `simulation/test_rollback_results.py` |
| STORE6† | A returning server of an old installation has its runs and dumps merged under free numbers. It removes no capturing slot and no storage node with unarchived data. | [store](../docs/store.md) | `cluster/store/test_returning_configuration.py`, `unit/recovery/test_spec_merge.py` |
| STORE7 | A restored configuration generation keeps its number, so each run names its own configuration. | [store](../docs/store.md) | `unit/api/test_restored_generations.py` |
| STORE8† | A rollback of etcd does not bring back a mute that has ended. | [CHANGELOG](../CHANGELOG.md) | `unit/api/test_alert_senders.py` |
| STORE9 | A first boot needs a majority of the servers without etcd, or `store recover`. | [store](../docs/store.md) | `cluster/store/test_outdated_bundle.py` |
| STORE10 | A member gives up its log only if a record fails its checksum, or if the others hold every write that it could hold. | [store](../docs/store.md) | `cluster/store/test_store_disk_errors.py` |

## Monitoring

| ID | Promise | Page | Test |
|---|---|---|---|
| OBS1 | Each URL in `notifications` gets each dump's start and outcome at least once, for up to a day. Only `incomplete` needs the control plane. | [monitoring](../docs/monitoring.md) | `cluster/test_dump_notifications.py`, `unit/api/test_dump_notifications.py` |
| OBS2 | A webhook that fails for 5 s raises an alarm. | [monitoring](../docs/monitoring.md) | `unit/api/test_dump_notifications.py` |
| OBS3† | `explain` and the Incidents page give each incident's timeline and limiting resource, even without a control plane. | [monitoring](../docs/monitoring.md) | `cluster/test_explain.py`, `unit/api/test_incidents.py`, `console/test_incidents.py` |
| OBS4 | Without a cell controller, `GET /slots` answers with the state `unknown` and an `age_s` above 0. It never waits in the queue of reads. | [CHANGELOG](../CHANGELOG.md), [api](../docs/api.md) | `unit/api/test_slot_statuses.py`, for the first sentence |
| OBS5 | `runctl_lost_slot_seconds_total` never decreases. | [monitoring](../docs/monitoring.md) | `unit/api/test_loss_cache.py` |
| OBS6 | A move or drain writes the event `slots_moved`, and no `failover`. | [CHANGELOG](../CHANGELOG.md) | `simulation/test_lost_move_events.py` |
| OBS7 | The Prometheus rules fire `RunctlSupernovaDump` in a dump. | [CHANGELOG](../CHANGELOG.md) | none |
| OBS8 | `logs` takes several processes and `--since`. | [CHANGELOG](../CHANGELOG.md) | `cluster/test_explain.py` |
| OBS9 | The daemons' logs are in UTC, and `logs --until` omits later lines. | [CHANGELOG](../CHANGELOG.md) | none |

## Followers and declared processes

| ID | Promise | Page | Test |
|---|---|---|---|
| SDK1 | A follower's epochs never decrease. Over HTTP they are 0 unless it sends `min_epoch` or `epochs`. | [guarantees](../docs/guarantees.md) | `unit/api/test_follower_epochs.py` |
| SDK2 | A slot that `apply` removes or moves is read at least up to that `apply`. | [triggers](../docs/triggers.md) | `cluster/processes/test_removed_slots.py`, `unit/api/test_moved_slots.py` |
| SDK3 | A follower whose checkpoint is lost with etcd gets an `unknown` gap, and `checkpoint_lost` is raised. | [triggers](../docs/triggers.md) | `unit/api/test_follower_first_start.py`, `cluster/store/test_process_recovery.py` |
| SDK4 | A follower neither skips nor repeats data after a clock step, except that a live one gets repeated ticks again. | [CHANGELOG](../CHANGELOG.md), [triggers](../docs/triggers.md) | `unit/sdk/test_clock_steps.py` |
| SDK5 | `limits.memory_bytes` counts no mapped file. `limits.cpus` uses ptrace, or SIGSTOP if that is refused, and `doctor` warns of the refusal. | [processes](../docs/processes.md) | `unit/agent/test_limits.py` |
| SDK6 | The client sends NumPy integers exactly. | [CHANGELOG](../CHANGELOG.md) | `unit/client/test_integer_types.py` |

## Installation and security

| ID | Promise | Page | Test |
|---|---|---|---|
| OPS1 | After the full stop, the data that 0.3.1 stored is readable too. | [CHANGELOG](../CHANGELOG.md), [formats](../docs/formats.md) | none for a whole cluster: the newest sample of `cluster/upgrade/test_upgrade.py` is of 0.3.0. `unit/etcd/test_added_fields.py` has the values that 0.3.1 added. |
| OPS2 | `restart cluster` and `reboot` are refused if the installed release has another protocol or does not start. | [CHANGELOG](../CHANGELOG.md), [deployment](../docs/deployment.md) | `cluster/processes/test_deployment.py` |
| OPS3 | An agent refuses to start if its own host name resolves to loopback. | [CHANGELOG](../CHANGELOG.md) | `unit/agent/test_startup.py` |
| OPS4 | `doctor` fails etcd 3.4, 3.5 before 3.5.37, and 3.6 before 3.6.18. | [store](../docs/store.md) | `unit/etcd_supervisor/test_binary.py` |
| OPS5 | The output of `console --browser-certificate` holds only for the cluster's hosts. | [shift-guide](../docs/shift-guide.md) | `console/test_access.py`, `unit/api/test_console.py` |
| OPS6 | Processes' output is encrypted between daemons. | [security](../docs/security.md) | `unit/transport/test_confidential_messages.py` |
| OPS7 | A storage node's Unix socket needs the cluster key, and refuses other users' processes. | [security](../docs/security.md) | `unit/transport/test_local_sockets.py` |
| OPS8 | `store recover` refuses a token that any reachable API server refuses. | [security](../docs/security.md) | `unit/api/test_store_recover_token.py` |
| OPS9 | The tutorial's commands work as shown, without root. | [tutorial](../docs/tutorial.md) | none |

## Simulator and benchmarks

| ID | Promise | Page | Test |
|---|---|---|---|
| SIM1 | The audit reports an altered trigger entry, and a `packet_loss` total that differs from the stored gaps. | [audit](../docs/audit.md) | `unit/sim/test_trigger_audit.py`, `unit/sim/test_audit.py` |
| SIM2 | On checksum disks, reads and the audit still work, and wrong bytes are reported. | [simulation](../docs/simulation.md) | `unit/sim/test_checksum_disk.py` |
| SIM3 | `bench triggers` fails unless each accepted trigger has exactly one complete record, and each refused one none. | [benchmarks](../docs/benchmarks.md) | `unit/sim/test_trigger_bench.py` |
| SIM4 | `bench real-rate` fails if its backlog does not shrink, and `cpu-shortage` if `degraded` lasts over 15 s after the cores return. | [benchmarks](../docs/benchmarks.md) | `unit/sim/test_real_rate.py`, `unit/sim/test_cpu_shortage.py`, for the rules only |
| SIM5 | `bench two-rack-loss` fails the racks of the busiest slot's owner and standby, and exits with 1 on a loss. | [benchmarks](../docs/benchmarks.md) | none |

## Added limits and warnings

These narrow a promise, or ask the user to avoid a loss or a wrong answer. The [known issues](../docs/known-issues.md) have the other open bugs.

| Narrows | Limit or warning | Page |
|---|---|---|
| RACK1 | With two replicas, data that only the two failed racks hold is unreadable until one returns. | [guarantees](../docs/guarantees.md) |
| RACK4 | If three of five nodes are not ready, none can rejoin, and no restarted writer can resume. | [architecture](../docs/architecture.md) |
| RACK5 | Servers that were declared lost must return one at a time, or while the controllers work. | [storage](../docs/storage.md) |
| No loss from one failure | A slot whose ring is in a server's memory loses what is sent while that server or its front-end is down, and after a power loss what was unsaved. After a reboot, its front-end waits for the run controller. | [guarantees](../docs/guarantees.md) |
| No loss from one failure | When all daemons share cores that are nearly full, an overload can persist and lose data. Chaos on `lab` failed in three of three trials, where one trial of 0.3.1 lost nothing. | [README](../README.md), [performance](../docs/performance.md) |
| No loss from one failure | A writer keeps ticks that it cannot save for at most a minute, while storage is full or after it is replaced. | [guarantees](../docs/guarantees.md) |
| LOSS1 | A look-back loses what leaves the ring while its front-end's clock is wrong by more than the ring depth. Off Linux, a client's stall can move the trigger back. | [guarantees](../docs/guarantees.md) |
| LOSS2 | A timed stop does not warn. A reply to an alert has no dump number if its record takes over 1.5 s. | [guarantees](../docs/guarantees.md), [run-control](../docs/run-control.md) |
| LOSS5 | `get gaps` has only totals of `packet_loss`, and a cut total is an estimate. | [guarantees](../docs/guarantees.md) |
| TRIG3 | With a single front-end, a decision does not survive the loss of its server before the next save. Replies wait while that front-end stalls, also those for other partitions. | [guarantees](../docs/guarantees.md), [triggered-readout](../docs/triggered-readout.md) |
| TRIG4 | An ID is remembered only for `ring_depth_s` after its tick. | [guarantees](../docs/guarantees.md) |
| TRIG5 | Refusals outside a run, or without a usable recorder, are counted only in an API server's metric. A refused repeat counts although another request made the record. | [guarantees](../docs/guarantees.md), [triggered-readout](../docs/triggered-readout.md) |
| TRIG7 | A decision that races with a stop can be accepted although its tick is later. A loss within `ring_depth_s` of the stop counts as the run's. | [triggered-readout](../docs/triggered-readout.md) |
| TRIG12 | `mute` silences a source's triggers together with its alerts. | [triggered-readout](../docs/triggered-readout.md) |
| TRIG13, TRIG16 | Records have no numbers in archive files, in a minute in which a decision is wholly lost, or after released records whose summaries are lost. | [trigger-records](../docs/trigger-records.md) |
| RING2 | Applying the first trigger type, removing the last, or changing a rate or `ring_depth_s` empties the rings of supervised front-ends. | [triggered-readout](../docs/triggered-readout.md), [frontends](../docs/frontends.md) |
| RING3 | A stream above its declared rate overwrites data early. Lateness is judged by the server's clock, and only `net.core.rmem_max` covers a stall of the receiver. | [frontends](../docs/frontends.md) |
| RING4 | A loss that shows later than `latency_s` is only counted. | [guarantees](../docs/guarantees.md) |
| RING1, RING6 | The UDP front-end was tested with two recorded frames and synthetic streams. The rings rely on the store order of x86-64. | [README](../README.md), [ring-layout](../docs/ring-layout.md) |
| DATA2 | `--dump latest` needs etcd, and `--wait` has no timeout. | [archive](../docs/archive.md) |
| DATA6 | A rewritten file has a new name, and needs a new off-site mark. | [archive](../docs/archive.md) |
| STORE1 | A request ID without its position is applied again once its result is lost. | [guarantees](../docs/guarantees.md) |
| STORE2 | A value that an earlier release wrote has no checksum until it is written again. | [formats](../docs/formats.md) |
| Recovery | Only the first 20 alert IDs of each dump are remembered. A withdrawn archive file is listed again if 0.3.0 released its replacements. | [store](../docs/store.md), [guarantees](../docs/guarantees.md) |
| OBS1 | Notifications can repeat, and arrive in any order. | [monitoring](../docs/monitoring.md) |
| OBS3 | Faults within about 3 s can form one incident. A writer remembers 256 episodes, until it restarts. | [monitoring](../docs/monitoring.md) |
| SDK5 | Throttling can make a system call return `EINTR`. | [processes](../docs/processes.md) |
| OPS1 | The upgrade needs a full stop. Older clients reject the new loss reasons and streams, epochs need 64 bits, and 0.3.1 cannot read a cluster that has trigger types. | [CHANGELOG](../CHANGELOG.md) |
| OPS4 | runctl is tested with etcd up to 3.5.30, so with no version that `doctor` accepts. | [store](../docs/store.md) |
| SIM2 | Rates on checksum disks are CPU ceilings. The audit does not compare the bytes of a front-end that an agent runs. | [simulation](../docs/simulation.md), [audit](../docs/audit.md) |
| Speed | CPU use, run starts, status replies and triggers miss their targets. Four slots at the real rate are the limit of 32 cores, and `large` does not become healthy on one machine. | [README](../README.md), [performance](../docs/performance.md) |
