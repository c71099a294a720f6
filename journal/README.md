# Journal

Each file records one decision: the problem, the options, their figures and what failed. It describes the code of its own time.
[Architecture](../docs/architecture.md) describes today's design. In files older than [cells](cells.md), "the controller" is
one process that did the work of both kinds.

A **record** has measurements or findings at the commits that it names, and no decision that could be superseded.

## The log and failover

| File | Subject | Status |
|---|---|---|
| [save-first](save-first.md) | Two writers hold leases at all times, and the log is decided after the data is saved. | Holds in part. [route-by-progress](route-by-progress.md) and [leases-by-progress](leases-by-progress.md) replace its rules of help and eviction. |
| [log-bookkeeping](log-bookkeeping.md) | Bounded commits, pages of extents, and one work queue. | Holds |
| [rebuilding-extent-logs](rebuilding-extent-logs.md) | One retired lease rebuilds the logs after a rollback or a migration. | Holds |
| [second-failure](second-failure.md) | Repair starts as soon as a node counts as down. | Holds |
| [endangered-slots](endangered-slots.md) | Slots that nobody saves go before all other lease changes. | Holds |
| [failover-measurements](failover-measurements.md) | Failover with standbys, beside release 0.1.0 and Ray. | Record |
| [log-design](log-design.md) | Chains of sealed segments, with spools. | Superseded by [save-first](save-first.md). Daemons still send their own heartbeats. |
| [backfill](backfill.md) | A third log for a look-back that the raw log had passed. | Superseded by [save-first](save-first.md). A late look-back is now one more extent. |
| [replication-quorum](replication-quorum.md) | A write needs all of 2 fixed replicas, not any 2 of 3. | Superseded by [save-first](save-first.md). A writer still makes two copies, but on any two nodes of its nodeset. |
| [rack-timeout](rack-timeout.md) | A shorter timeout for the silence of a whole rack. | Superseded by [save-first](save-first.md). A standby saves before any controller has noticed the failure. |
| [failover-latency](failover-latency.md) | Shortening a failover that went through the controller and etcd. | Superseded by [save-first](save-first.md). No save waits for either now. |
| [slow-disks](slow-disks.md) | Spools and seals while every disk is slow. | Superseded by [save-first](save-first.md), which removed both. |

## Slow servers and overload

| File | Subject | Status |
|---|---|---|
| [route-by-progress](route-by-progress.md) | Writers share a slot's work and choose copysets by their own progress. | Holds |
| [leases-by-progress](leases-by-progress.md) | Auxiliary writers, eviction on evidence, and nodesets of five. | Holds |
| [routing-on-separate-machines](routing-on-separate-machines.md) | Tuning those rules on 18 servers. | Holds |
| [saturated-links-and-disks](saturated-links-and-disks.md) | The local copy, and the order of work when links or disks are saturated. | Holds |
| [idle-writers](idle-writers.md) | Writers without a window poll and report less often. | Holds |
| [cpu-overload](cpu-overload.md) | Four feedback loops that turned a lack of CPU time into more work. | Holds in part. [log-bookkeeping](log-bookkeeping.md) replaces its slices, and [leases-by-progress](leases-by-progress.md) its rules of eviction. |
| [overload](overload.md) | Loss reasons and stability at the limit of disks and links. | Holds in part. [route-by-progress](route-by-progress.md) replaces its windows and its sharing of a backlog. |
| [unusable-storage-nodes](unusable-storage-nodes.md) | The controller replaces storage nodes that writers report as late. | Superseded by [route-by-progress](route-by-progress.md) and [leases-by-progress](leases-by-progress.md). Writers bypass such a node, and it stays listed. |

## Controllers

| File | Subject | Status |
|---|---|---|
| [cells](cells.md) | One run controller, and one controller per cell. | Holds |
| [cell-loans](cell-loans.md) | A cell borrows capacity, and no slot changes its cell. | Holds |
| [starved-controller](starved-controller.md) | A controller without CPU time yields its term. | Holds |
| [control-plane-history](control-plane-history.md) | What a controller cannot know is shown as unknown, and its outages are recorded. | Holds |
| [controller-load](controller-load.md) | A time budget for each kind of query. | Superseded by the work queue of [log-bookkeeping](log-bookkeeping.md), and by [cells](cells.md). |
| [large-cluster](large-cluster.md) | 1,080 servers under one controller, with timers that grow with the size. | Superseded by [cells](cells.md). No timer depends on the cluster's size now. |

## Runs, alerts and commands

| File | Subject | Status |
|---|---|---|
| [run-control-record](run-control-record.md) | One etcd key orders all runs and dumps. | Holds |
| [direct-path](direct-path.md) | Alerts and transitions reach the writers without a controller. | Holds |
| [alert-acknowledgement](alert-acknowledgement.md) | An alert succeeds only when writers hold its window. | Holds in part. [direct-path](direct-path.md) changes which agents a command asks, and what a writer checks. |
| [alert-paths](alert-paths.md) | An alert goes both to etcd and to the agents. | Holds in part. [alert-acknowledgement](alert-acknowledgement.md) replaces its spread of calls and its rule of the earliest acceptance. |
| [command-preconditions](command-preconditions.md) | A command names the state that it expects. | Holds |
| [configuration-parsing](configuration-parsing.md) | Types, limits and truncation of the YAML file. | Holds |
| [command-latency](command-latency.md) | The start-up and the slow paths of each command. | Record |

## Health, alarms and clocks

| File | Subject | Status |
|---|---|---|
| [health-from-outcomes](health-from-outcomes.md) | Health follows from what is saved, not from known causes. | Holds. Since [cells](cells.md), its bound of 3 s applies at any size. |
| [alarm-causes](alarm-causes.md) | One fault raises one alarm. | Holds |
| [supernova-live-time](supernova-live-time.md) | The share of time in which a burst would have been dumped. | Holds |
| [cluster-clock](cluster-clock.md) | No single front-end or wall clock is trusted. | Holds |
| [frontend-down-evidence](frontend-down-evidence.md) | A front-end's silence counts as `frontend_down` only if other servers confirm it. | Holds |
| [status-snapshot](status-snapshot.md) | Polling clients share one read of etcd and one health report. | Holds |
| [shift-console](shift-console.md) | The console polls the ordinary API, and has no build step. | Holds |

## etcd

| File | Subject | Status |
|---|---|---|
| [etcd-client](etcd-client.md) | Probes, resends, and a receipt that applies each commit once. | Holds |
| [etcd-members](etcd-members.md) | A member that restarts rejoins as a learner. | Holds |
| [etcd-memory](etcd-memory.md) | Settings that bound etcd's memory. | Holds |
| [etcd-versions](etcd-versions.md) | Supported versions, and their known faults. | Holds |
| [older-store](older-store.md) | Detecting and recovering a store that has gone back in time. | Holds in part. [rebuilding-extent-logs](rebuilding-extent-logs.md) replaces its rebuilding of chains, and [cells](cells.md) divides the recovery. |
| [reads-after-an-election](reads-after-an-election.md) | Reads go through the Raft log. | Holds in part. Since [failover-latency](failover-latency.md), they do so only after a late read. |

## Storage and the data path

| File | Subject | Status |
|---|---|---|
| [data-path-cpu](data-path-cpu.md) | Polled peer reports, shared timers and a minimum commit interval. | Holds |
| [data-path](data-path.md) | Threads, fewer copies and several connections for one fast slot. | Holds |
| [repair-throughput](repair-throughput.md) | Repair in batches, on all idle disks. | Holds |
| [hardware-and-capacity](hardware-and-capacity.md) | A process per disk, the data network, cabling and measured capacity. | Holds |
| [storage-log-format](storage-log-format.md) | One log for all slots, which survives damage. | Holds in part. [save-first](save-first.md) replaces its segments and stored fences. |
| [storage-write-path](storage-write-path.md) | The system calls and group commits of a storage node. | Holds in part. Fences need no commit since [save-first](save-first.md), and small commits have a minimum interval since [data-path-cpu](data-path-cpu.md). |
| [storage-capacity](storage-capacity.md) | Every byte counts toward a disk's capacity. | Holds in part. Since [save-first](save-first.md), nodes store no gaps or fences. |
| [throughput](throughput.md) | The first speed-ups of capture, export and archiving. | Holds in part. [data-path](data-path.md) and [archive-throughput](archive-throughput.md) have the later designs. |

## Archive and reading

| File | Subject | Status |
|---|---|---|
| [archive-and-retention](archive-and-retention.md) | Logs are archived, not runs. A file is staged, catalogued and then published. | Holds in part. [rebuilding-extent-logs](rebuilding-extent-logs.md) changes where files end, and [archive-throughput](archive-throughput.md) how dumps are divided. |
| [archive-throughput](archive-throughput.md) | The speed of archiving, `verify` and `export`. | Holds |
| [getting-data-out](getting-data-out.md) | Downloads, off-site marks, tags and time ranges. | Holds |
| [reading-saved-data](reading-saved-data.md) | One stateless endpoint returns pages of a log. | Holds in part. Since [live-followers](live-followers.md), followers ask the writers and not a controller. |

## Declared processes and triggers

| File | Subject | Status |
|---|---|---|
| [process-supervision](process-supervision.md) | A monitor for each process outlives the agent. | Holds |
| [process-transitions](process-transitions.md) | Processes get target states, in the order of the data flow. | Holds |
| [process-absences](process-absences.md) | A run records when a required process was missing. | Holds |
| [last-good-version](last-good-version.md) | A failed rollout returns to the last good version. Dump events and limits. | Holds |
| [live-followers](live-followers.md) | Followers work without a run or a control plane. | Holds |
| [deaf-listener](deaf-listener.md) | The listener notices when it would miss a notice. | Holds |
| [run-types-and-rollouts](run-types-and-rollouts.md) | Run types, ports, rollouts and limits. | Holds in part. [last-good-version](last-good-version.md) replaces its rollouts and cgroups. |
| [followers-and-alert-feeds](followers-and-alert-feeds.md) | Followers' checkpoints, and the listener for alert feeds. | Holds in part. [live-followers](live-followers.md) and [deaf-listener](deaf-listener.md) have the later designs. |

## Security

| File | Subject | Status |
|---|---|---|
| [tokens-without-etcd](tokens-without-etcd.md) | Revocable tokens that work without a quorum. | Holds |
| [credential-rotation](credential-rotation.md) | Rotation replaces the installer's token, and refuses an early phase. | Holds |

## Test methods

| File | Subject | Status |
|---|---|---|
| [seeded-simulation](seeded-simulation.md) | The real daemons on virtual time, and what the seeds found. | Holds |
| [real-cells](real-cells.md) | Several cells on real clusters, and what a cell without a controller shows. | Holds |
| [cell-simulation](cell-simulation.md) | Several cells on virtual time. | Holds |
| [fault-injection](fault-injection.md) | Faults without root, and without hooks in the product. | Holds |
| [slow-faults](slow-faults.md) | Slow links, disks and CPUs as faults. | Holds |
| [synthetic-frontend](synthetic-frontend.md) | A fragment is a function of the seed, slot, stream and tick. | Holds |
| [audit](audit.md) | How the audit detects a false loss or a missing fence. | Holds |
| [chaos](chaos.md) | Random faults on real processes, with every trial. | Holds |
| [checking-replies](checking-replies.md) | Status and alert replies are checked against what happened. | Holds |
| [ring-headroom](ring-headroom.md) | Negative ring headroom fails a test. | Holds |
| [benchmark-method](benchmark-method.md) | Figures come from the writers' traces, with one cluster per trial. | Holds |

## Reviews and investigations

| File | Subject | Status |
|---|---|---|
| [promise-check](promise-check.md) | The independent checks of P1 to P6, and their findings. | Record |
| [replaced-tests](replaced-tests.md) | Whether each replaced test is as strict as before. | Record |
| [release-review](release-review.md) | The review of release 0.1.0. | Record |
| [style-review](style-review.md) | The code beside its style examples. | Record |
| [separate-machines](separate-machines.md) | Installation, upgrades and failures on separate machines. | Record |
| [noise](noise.md) | Why short stalls and packet loss moved healthy slots. | Record |
| [memory-growth](memory-growth.md) | Why daemons grew in chaos trials. | Record |
| [two-core-slack](two-core-slack.md) | Making the demo and the tests pass on two cores. | Record |
| [overloaded-chaos](overloaded-chaos.md) | Four chaos trials on two cells without spare CPU time. | Record |
| [contradictions](contradictions.md) | How each contradiction in the documents of 0.3.0 is settled. | Record |
| [baseline](baseline.md) | The first figures of `rack-loss`. | Record |

## Bugs of 0.3.0

Each `bug-` file has one bug's finder, cause, fix, test and cost. Some arose from another fix. The [README](../README.md#known-issues) lists those that are open.

| File | Subject |
|---|---|
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.1 cost a failover |
| [overload-leads](overload-leads.md) | Unexplained failures under load, tried again |
| [changed-tests-0.3.1](changed-tests-0.3.1.md) | Review of the tests that changed in 0.3.1 |
| [evidence-review-archive](evidence-review-archive.md) | What the archive's deletions and verdicts rest on |
| [evidence-review-recovery](evidence-review-recovery.md) | Review: does recovery delete or condemn data on missing evidence? |
| [evidence-review-storage](evidence-review-storage.md) | Review: what storage does on missing or old evidence |
| [bug-absence-omits-controller-outage](bug-absence-omits-controller-outage.md) | A run's absences omitted the time in which the run controllers were down |
| [bug-added-server-is-drained](bug-added-server-is-drained.md) | A server that took the name of a removed one was drained |
| [bug-address-change-waits-for-replicas](bug-address-change-waits-for-replicas.md) | A change of `base_port` kept the daemons down until the replicas had exited |
| [bug-alert-sender-unconfirmed](bug-alert-sender-unconfirmed.md) | A revoked token or a muted source starts a dump through a new API server |
| [bug-api-server-exits-before-migration](bug-api-server-exits-before-migration.md) | API servers exited on a store of 0.1.0 that was not migrated yet |
| [bug-apply-counts-unavailable-capacity](bug-apply-counts-unavailable-capacity.md) | `apply` counted drained and failed servers as capacity |
| [bug-apply-hides-changes](bug-apply-hides-changes.md) | `apply` said "No changes" for a real change |
| [bug-apply-keeps-only-dead-controller](bug-apply-keeps-only-dead-controller.md) | `apply` removed every working controller or API server |
| [bug-archive-copies-in-one-rack](bug-archive-copies-in-one-rack.md) | Both copies of an archive file were in one rack |
| [bug-archive-file-keeps-alert-late](bug-archive-file-keeps-alert-late.md) | An archive file keeps `alert_late` after the reason has changed (open) |
| [bug-archive-scrub-restarts](bug-archive-scrub-restarts.md) | The archive's scrub started again after each restart |
| [bug-archiver-drained-before-its-files-are-copied](bug-archiver-drained-before-its-files-are-copied.md) | An archiver counted as drained before its files were copied |
| [bug-archiver-without-volume-cannot-be-removed](bug-archiver-without-volume-cannot-be-removed.md) | A running archiver without its volume could be neither drained nor declared lost |
| [bug-backup-of-older-store](bug-backup-of-older-store.md) | A backup could hold a store that was not recovered yet |
| [bug-bad-manifest](bug-bad-manifest.md) | One bad manifest stopped an archiver, or condemned an intact copy |
| [bug-bad-sector-fails-storage-node](bug-bad-sector-fails-storage-node.md) | One bad sector failed a storage node at every start |
| [bug-bandwidth-divided-among-processes](bug-bandwidth-divided-among-processes.md) | A slot that fitted every server's bandwidth got no owner |
| [bug-bandwidth-limits-leave-slots-unplaced](bug-bandwidth-limits-leave-slots-unplaced.md) | With bandwidth limits, an accepted `apply` left slots without an owner |
| [bug-banner-safe-with-paused-partition](bug-banner-safe-with-paused-partition.md) | The banner said "Data is safe" while one of two partitions was paused |
| [bug-blackout-forgets-transition](bug-blackout-forgets-transition.md) | A blackout with a rollback of the control servers forgot the last transition |
| [bug-blank-notice-id-drops-alert](bug-blank-notice-id-drops-alert.md) | A notice with a blank ID made the mission's next one a duplicate |
| [bug-blocked-fence-forgets-frontend-gap](bug-blocked-fence-forgets-frontend-gap.md) | A front-end's gap became `ring_overrun` while its fence waited for storage |
| [bug-blocked-servers-prevent-loan](bug-blocked-servers-prevent-loan.md) | Room on servers that could not save prevented a loan |
| [bug-cabled-frontend-clock-breaks-summary](bug-cabled-frontend-clock-breaks-summary.md) | A clock error of a cabled front-end made its cell unavailable |
| [bug-cabled-slots-get-no-capacity](bug-cabled-slots-get-no-capacity.md) | Cabled slots got no owner beside spare capacity |
| [bug-cancelled-drill-hides-dump](bug-cancelled-drill-hides-dump.md) | After an extended drill was cancelled, processes missed its end and the next dump's start |
| [bug-cancelled-drill-starts-again](bug-cancelled-drill-starts-again.md) | A process was told a second time of a drill that had been cancelled |
| [bug-catching-up-delays-eviction](bug-catching-up-delays-eviction.md) | An owner that was cut off kept its slot for longer while its standby caught up |
| [bug-cell-keeps-copies-in-one-row](bug-cell-keeps-copies-in-one-row.md) | A cell in one power row kept both copies there |
| [bug-changed-selection-moves-slots](bug-changed-selection-moves-slots.md) | Adding one slot to a follower delivered the others twice |
| [bug-chaos-calls-etcd-leader-a-leak](bug-chaos-calls-etcd-leader-a-leak.md) | Chaos reported an etcd member that became the leader as leaking files |
| [bug-chaos-never-exhausts-a-cell](bug-chaos-never-exhausts-a-cell.md) | Chaos and the promise check had become weaker |
| [bug-chaos-overruns-start-of-dump](bug-chaos-overruns-start-of-dump.md) | A front-end's gap at the start of a dump was recorded as `ring_overrun` |
| [bug-checkpoint-in-older-store-repeats-slot](bug-checkpoint-in-older-store-repeats-slot.md) | A checkpoint in an older store made a follower count a slot's records twice |
| [bug-clock-excursion-postdates-commands](bug-clock-excursion-postdates-commands.md) | After a corrected clock error, runs started an hour in the future |
| [bug-clock-step-blinds-trigger](bug-clock-step-blinds-trigger.md) | After a corrected clock error, the trigger read nothing and was `healthy` |
| [bug-clock-step-hides-dump-events](bug-clock-step-hides-dump-events.md) | After the cluster clock stepped back, processes got no dump events without etcd |
| [bug-cold-start-leaves-cell-without-controller](bug-cold-start-leaves-cell-without-controller.md) | After a blackout, a cell with few servers elected no controller |
| [bug-commands-precede-recovery](bug-commands-precede-recovery.md) | Commands were committed to a store that was not recovered yet |
| [bug-console-blocks-added-api-server](bug-console-blocks-added-api-server.md) | An open console cannot fail over to an API server that was added later |
| [bug-console-calls-failure-no-change](bug-console-calls-failure-no-change.md) | The console said "Nothing changed" for a command that had changed something |
| [bug-console-hides-loss-and-replaced-mark](bug-console-hides-loss-and-replaced-mark.md) | The console understated a loss, and replaced a mark silently |
| [bug-console-omits-second-dump](bug-console-omits-second-dump.md) | The console did not announce a second dump |
| [bug-console-safe-while-cut-off](bug-console-safe-while-cut-off.md) | The console called data safe while the control plane was cut off |
| [bug-copies-in-one-power-row](bug-copies-in-one-power-row.md) | One slow disk put both copies into one power row |
| [bug-corrected-timeout-stays-halted](bug-corrected-timeout-stays-halted.md) | A halted rollout ignored a corrected timeout |
| [bug-cpu-limit-misses-unwaited-children](bug-cpu-limit-misses-unwaited-children.md) | `limits.cpus` missed children that nobody waits for |
| [bug-cut-link-makes-cell-unavailable](bug-cut-link-makes-cell-unavailable.md) | One cut link between controller servers refused all runs |
| [bug-damaged-release-log-blocks-recovery](bug-damaged-release-log-blocks-recovery.md) | One damaged byte in a release log blocked the archive's recovery |
| [bug-damaged-release-record-trims-data](bug-damaged-release-record-trims-data.md) | A damaged release record of 0.3.0 let a recovery trim unarchived data |
| [bug-dead-copies-stall-saved-follower](bug-dead-copies-stall-saved-follower.md) | Dead copies of some slots stalled a follower's other slots |
| [bug-dead-interval-omits-slots](bug-dead-interval-omits-slots.md) | A dead-time interval named only some of the failed slots |
| [bug-declared-source-cannot-be-muted](bug-declared-source-cannot-be-muted.md) | A declared process that sent false alerts could not be muted |
| [bug-defragmentation-can-corrupt-etcd](bug-defragmentation-can-corrupt-etcd.md) | A defragmentation could corrupt etcd's data |
| [bug-delayed-request-clears-replica-alarm](bug-delayed-request-clears-replica-alarm.md) | A delayed request cleared a process's newer alarm |
| [bug-deposed-controller-loses-move-events](bug-deposed-controller-loses-move-events.md) | A deposed or killed controller lost its latest events |
| [bug-descendant-survives-monitor-and-reaper](bug-descendant-survives-monitor-and-reaper.md) | Killing a monitor and its reaper left a descendant alive |
| [bug-destroyed-archiver-cannot-be-removed](bug-destroyed-archiver-cannot-be-removed.md) | A destroyed archiver could not be removed |
| [bug-disk-path-change-replaces-disk](bug-disk-path-change-replaces-disk.md) | `apply` replaced an undrained disk whose new path differed only in punctuation |
| [bug-drain-gives-up-only-archive-copy](bug-drain-gives-up-only-archive-copy.md) | `drain` and `apply` gave up the archiver with the only copy |
| [bug-drain-raises-dump-reserve](bug-drain-raises-dump-reserve.md) | An accepted drain raised the dump reserve above the free space |
| [bug-drain-waits-for-failing-replica](bug-drain-waits-for-failing-replica.md) | A drain waited without end for a failing replica on another server |
| [bug-drain-waits-for-optional-process](bug-drain-waits-for-optional-process.md) | `drain` waited without end for an optional process |
| [bug-drain-warning-ignores-cabling](bug-drain-warning-ignores-cabling.md) | The warnings of a drain ignored cabling |
| [bug-drained-replica-stalls-rollout](bug-drained-replica-stalls-rollout.md) | A replica that stayed on a drained server stalled the rollout of the others |
| [bug-drained-servers-isolate-controller](bug-drained-servers-isolate-controller.md) | With most servers drained and switched off, every run was refused |
| [bug-drills-use-dump-reserve](bug-drills-use-dump-reserve.md) | Drills used up the dump reserve, so a real dump was lost |
| [bug-dump-lacks-run-type](bug-dump-lacks-run-type.md) | A dump just after a run's start lacked that run's type |
| [bug-dump-only-slots-look-healthy](bug-dump-only-slots-look-healthy.md) | A slot that only dumps request had no health |
| [bug-dump-reserve-with-uneven-racks](bug-dump-reserve-with-uneven-racks.md) | With uneven racks, the reserve for two dumps did not hold one |
| [bug-dump-without-etcd-is-not-shown](bug-dump-without-etcd-is-not-shown.md) | Status showed no dump during one that began without etcd |
| [bug-duplicate-alert-announces-dump](bug-duplicate-alert-announces-dump.md) | A duplicate alert hid the next dump's start from processes |
| [bug-duplicate-alert-starts-second-dump](bug-duplicate-alert-starts-second-dump.md) | A repeated alert ID started a second dump |
| [bug-empty-store-refuses-trigger](bug-empty-store-refuses-trigger.md) | A wiped etcd made the API refuse the running trigger |
| [bug-endpoint-update-restores-old-token](bug-endpoint-update-restores-old-token.md) | An update of the API endpoints could give a replica its previous token |
| [bug-environments-sent-unencrypted](bug-environments-sent-unencrypted.md) | The environments of declared processes crossed the network unencrypted |
| [bug-evicted-writer-keeps-alert](bug-evicted-writer-keeps-alert.md) | An evicted writer did not pass on an alert that only its agent held |
| [bug-excluded-cell-refuses-runs](bug-excluded-cell-refuses-runs.md) | An excluded module whose cell was switched off refused every run |
| [bug-excluded-slot-blocks-runs](bug-excluded-slot-blocks-runs.md) | One excluded, unreadable slot made a required trigger "behind" |
| [bug-excluded-slots-hold-capacity](bug-excluded-slots-hold-capacity.md) | Excluded slots kept their readout capacity |
| [bug-excluded-slots-lower-headroom](bug-excluded-slots-lower-headroom.md) | Excluded slots kept the ring headroom at or below zero |
| [bug-exit-during-agent-restart](bug-exit-during-agent-restart.md) | A replica's exit while its agent restarted left no record |
| [bug-export-alters-large-parameters](bug-export-alters-large-parameters.md) | An export altered integer parameters above 2^53 |
| [bug-export-crashes-on-write-error](bug-export-crashes-on-write-error.md) | `export_data` ended its caller with SIGSEGV on a full disk |
| [bug-export-test-needs-dump-number](bug-export-test-needs-dump-number.md) | The test of a pending export failed once |
| [bug-extended-dump-lacks-added-slot](bug-extended-dump-lacks-added-slot.md) | An extended dump lacked a slot that had just been added |
| [bug-extended-dump-requests-removed-slot](bug-extended-dump-requests-removed-slot.md) | An extended dump counted a removed slot's unread ticks as saved |
| [bug-extents-grow-in-long-outage](bug-extents-grow-in-long-outage.md) | A writer's reports grew without bound while the final tick stood still |
| [bug-failed-archiver-withdraws-good-files](bug-failed-archiver-withdraws-good-files.md) | One failed archiver disk made the run controller withdraw intact files |
| [bug-failed-disk-remedy-discards-data](bug-failed-disk-remedy-discards-data.md) | The remedy for a failed disk turned intact data into `storage_lost` |
| [bug-failed-reads-delay-proxies](bug-failed-reads-delay-proxies.md) | A cut-off writer's failed reads kept its oldest ticks from the proxies |
| [bug-failed-version-checkpoint-refuses-runs](bug-failed-version-checkpoint-refuses-runs.md) | The checkpoint of a failed version refused all runs |
| [bug-failed-version-drops-positions](bug-failed-version-drops-positions.md) | A failed version that followed fewer slots made the good one skip data |
| [bug-failing-standbys-alternate](bug-failing-standbys-alternate.md) | Two failing standbys replaced each other at every commit |
| [bug-failure-reported-as-refusal](bug-failure-reported-as-refusal.md) | Commands that had changed something exited with 1 |
| [bug-fault-spreads-unproven-version](bug-fault-spreads-unproven-version.md) | A fault during a rollout gave the last working replica an unproven version |
| [bug-fenced-writer-reaches-the-log](bug-fenced-writer-reaches-the-log.md) | Data of retired epochs was committed inside a pause |
| [bug-flapping-standby-deposes-controller](bug-flapping-standby-deposes-controller.md) | A standby on a flapping rack deposed healthy controllers |
| [bug-flipped-bit-discards-new-data](bug-flipped-bit-discards-new-data.md) | One flipped bit in an archiver's metadata made a recovery discard new data |
| [bug-follow-drops-unknown-slots](bug-follow-drops-unknown-slots.md) | `POST /follow` dropped the slots that its server did not know |
| [bug-follower-epochs-decrease](bug-follower-epochs-decrease.md) | A follower's epochs could decrease |
| [bug-follower-gets-gap-for-saved-data](bug-follower-gets-gap-for-saved-data.md) | A follower got a `not_requested` gap instead of saved data |
| [bug-follower-lag-has-wrong-process](bug-follower-lag-has-wrong-process.md) | Each follower's lag was attributed to the process whose name sorts last |
| [bug-follower-skips-added-slot](bug-follower-skips-added-slot.md) | A follower that was down skipped an added slot's first data |
| [bug-follower-skips-moved-module](bug-follower-skips-moved-module.md) | A follower skipped the saved data of a module that moved to another partition |
| [bug-follower-state-changes-type](bug-follower-state-changes-type.md) | `follower.state` changed the type of a subclass of `str` |
| [bug-follower-stays-on-cut-off-server](bug-follower-stays-on-cut-off-server.md) | `follow_slots` never left an API server that could not reach storage |
| [bug-follower-stays-without-controller](bug-follower-stays-without-controller.md) | A follower stayed with an API server that could not reach a controller |
| [bug-forgotten-token-works-in-election](bug-forgotten-token-works-in-election.md) | A token that a rollback had invalidated worked in each etcd election |
| [bug-frequent-alerts-block-commands](bug-frequent-alerts-block-commands.md) | Frequent alerts block commands while etcd is slow (partly fixed) |
| [bug-frontend-latency-counts-as-backlog](bug-frontend-latency-counts-as-backlog.md) | A permitted front-end latency disabled auxiliary writers |
| [bug-frontend-outage-called-storage-lost](bug-frontend-outage-called-storage-lost.md) | Chaos on 0.2.0 recorded 3.58 s as `storage_lost` |
| [bug-frozen-api-loss-is-alert-late](bug-frozen-api-loss-is-alert-late.md) | Ticks that a frozen API server delayed were `alert_late` |
| [bug-full-standby-delays-orphan](bug-full-standby-delays-orphan.md) | A full standby left a slot unsaved for 3 s |
| [bug-halted-remedy-undoes-other-change](bug-halted-remedy-undoes-other-change.md) | The remedy of a halted rollout undid an unrelated change |
| [bug-handover-exceeds-transaction](bug-handover-exceeds-transaction.md) | A handover from many large checkpoints exceeded etcd's transaction size |
| [bug-held-alerts-overload-etcd](bug-held-alerts-overload-etcd.md) | Alerts that were accepted without a quorum overloaded etcd when it returned |
| [bug-held-alerts-split-dump](bug-held-alerts-split-dump.md) | Overlapping alerts of an etcd outage can become two overlapping dumps (open) |
| [bug-hung-agent-loses-dump](bug-hung-agent-loses-dump.md) | A hung agent cost a confirmed slot its whole dump |
| [bug-hung-api-server-counts-as-working](bug-hung-api-server-counts-as-working.md) | A hung API server counted as working |
| [bug-hung-disk-blocks-fences](bug-hung-disk-blocks-fences.md) | A disk whose syncs hung could not be retired |
| [bug-idle-follower-counts-as-live](bug-idle-follower-counts-as-live.md) | A follower that got no data counted as watching for a supernova |
| [bug-ignored-alert-is-not-logged](bug-ignored-alert-is-not-logged.md) | An ignored alert left no event if etcd was down |
| [bug-interrupted-restore-omits-losses](bug-interrupted-restore-omits-losses.md) | An interrupted restore listed runs without their losses |
| [bug-io-error-condemns-archive-copies](bug-io-error-condemns-archive-copies.md) | A transient I/O error marked intact archive copies as damaged |
| [bug-isolated-slot-gets-no-loan](bug-isolated-slot-gets-no-loan.md) | A slot that needed its own process got no loan |
| [bug-late-alert-loses-ticks-in-the-ring](bug-late-alert-loses-ticks-in-the-ring.md) | A late alert lost ticks that a writer had time to read |
| [bug-late-benchmark-fault](bug-late-benchmark-fault.md) | A failover benchmark injected its fault after the dump |
| [bug-late-overload-warning](bug-late-overload-warning.md) | `degraded` came after the first loss of an overload |
| [bug-late-recording-hides-dump-losses](bug-late-recording-hides-dump-losses.md) | A dump that etcd recorded over 75 s late lacked its losses |
| [bug-late-request-clears-listener-alarm](bug-late-request-clears-listener-alarm.md) | A late request could clear a listener's newer alarm for good |
| [bug-late-restore-hides-loss](bug-late-restore-hides-loss.md) | A late restore listed a destroyed dump as complete |
| [bug-learner-blocks-cold-start](bug-learner-blocks-cold-start.md) | A learner that remembered a dead leader kept etcd without a quorum |
| [bug-lent-disk-has-no-dump-reserve](bug-lent-disk-has-no-dump-reserve.md) | A lent disk reserved nothing for its borrower's dumps |
| [bug-live-follower-skips-rebuilt-run](bug-live-follower-skips-rebuilt-run.md) | A live follower got a saved run as `not_requested` during the recovery of an older store |
| [bug-live-follower-told-saved-ticks-lost](bug-live-follower-told-saved-ticks-lost.md) | A live follower was told that saved ticks were lost |
| [bug-live-follower-without-frontend-link](bug-live-follower-without-frontend-link.md) | One cut link between an API server and a front-end hid its slots from the trigger |
| [bug-live-time-after-clock-correction](bug-live-time-after-clock-correction.md) | Live time was unknown after a corrected clock error |
| [bug-live-time-without-room-for-a-dump](bug-live-time-without-room-for-a-dump.md) | Live time counted disks without room for a dump as live |
| [bug-liveness-after-adoption](bug-liveness-after-adoption.md) | A hung process was never restarted if its agent restarted first |
| [bug-loan-does-not-fit-slots](bug-loan-does-not-fit-slots.md) | A large loan took several rounds |
| [bug-loss-index-grows-without-limit](bug-loss-index-grows-without-limit.md) | A large loss index made scrapes and run commands time out |
| [bug-losses-grow-in-long-outage](bug-losses-grow-in-long-outage.md) | A writer's losses grew while the control plane was down |
| [bug-lost-token-after-api-restart](bug-lost-token-after-api-restart.md) | A token that etcd has lost works again after an API server restart |
| [bug-malformed-values-give-server-errors](bug-malformed-values-give-server-errors.md) | Malformed values got status 500 or 503 |
| [bug-member-change-deadlock](bug-member-change-deadlock.md) | A short power loss after a change of etcd's members left no quorum |
| [bug-mistyped-host-is-permanent](bug-mistyped-host-is-permanent.md) | A mistyped `host` took a server down for good |
| [bug-move-applied-after-its-end](bug-move-applied-after-its-end.md) | A refused or finished `move` is applied later |
| [bug-mute-long-replica-name](bug-mute-long-replica-name.md) | The replica of a process with a long name cannot be muted |
| [bug-muted-source-starts-dump](bug-muted-source-starts-dump.md) | A muted source started a dump |
| [bug-muted-trigger-counts-as-live](bug-muted-trigger-counts-as-live.md) | A muted trigger counted as supernova live time |
| [bug-nested-notice-stops-listener](bug-nested-notice-stops-listener.md) | A deeply nested message ended every listener |
| [bug-new-installation-hides-old-data](bug-new-installation-hides-old-data.md) | A new installation's `not_requested` records hid the data of the old archive |
| [bug-new-installation-repeats-file-names](bug-new-installation-repeats-file-names.md) | A new installation repeated the names of archive files |
| [bug-new-installation-withdraws-files](bug-new-installation-withdraws-files.md) | A new installation deleted intact archive files before the restore |
| [bug-new-member-never-starts](bug-new-member-never-starts.md) | A server that had missed an `apply` never learned of it |
| [bug-next-drops-deferred-pause](bug-next-drops-deferred-pause.md) | `run next` dropped a deferred pause |
| [bug-next-with-configure-is-unconfirmed](bug-next-with-configure-is-unconfirmed.md) | `run next` succeeded before the writers knew of its run |
| [bug-obsolete-copy-failure-alarm](bug-obsolete-copy-failure-alarm.md) | `storage_copy_failed` stayed raised for a copy that was no longer needed |
| [bug-old-disk-with-replaced-members](bug-old-disk-with-replaced-members.md) | An old etcd disk whose members were replaced blocked the start for good |
| [bug-old-held-alert-repeats-dump](bug-old-held-alert-repeats-dump.md) | A server that returned after 30 days repeated an alert |
| [bug-old-installation-ends-run](bug-old-installation-ends-run.md) | A server of an earlier installation ended the open run and a dump |
| [bug-old-installation-replaces-configuration](bug-old-installation-replaces-configuration.md) | A server of an earlier installation replaced the applied configuration |
| [bug-older-catalogue-lists-replaced-file](bug-older-catalogue-lists-replaced-file.md) | After a rollback, a file that had been archived again was recorded as lost |
| [bug-only-a-learner-survives](bug-only-a-learner-survives.md) | No leader was elected if only a learner's disk survived |
| [bug-other-cell-forgets-returned-node](bug-other-cell-forgets-returned-node.md) | With several cells, a returned disk's next restart still lost its data |
| [bug-outage-alarm-is-not-retried](bug-outage-alarm-is-not-retried.md) | The webhook never learned of an outage that ended first |
| [bug-outage-claims-earlier-losses](bug-outage-claims-earlier-losses.md) | Losses from before an outage were called `frontend_down` |
| [bug-outdated-api-server-answers-not-found](bug-outdated-api-server-answers-not-found.md) | An API server without etcd called a new process unknown |
| [bug-output-error-exits-as-refused](bug-output-error-exits-as-refused.md) | An applied command exited with 1 if it could not write its output |
| [bug-own-wrong-clock-blamed-on-frontend](bug-own-wrong-clock-blamed-on-frontend.md) | A front-end that had recovered was blamed for the cluster's wrong clock |
| [bug-partial-dump-download-succeeds](bug-partial-dump-download-succeeds.md) | `download` of a partly archived dump reported success |
| [bug-partition-blamed-on-frontend](bug-partition-blamed-on-frontend.md) | Two racks that were cut off together recorded their loss as `frontend_down` |
| [bug-partitioned-server-exceeds-capacity](bug-partitioned-server-exceeds-capacity.md) | A partitioned server saved more slots than its capacity |
| [bug-pending-command-cannot-be-ended](bug-pending-command-cannot-be-ended.md) | A command with an unknown outcome could not be abandoned, and its repeat undid later commands |
| [bug-power-cycles-isolate-slots](bug-power-cycles-isolate-slots.md) | Quick power cycles isolated slots |
| [bug-power-loss-without-slot-alarm](bug-power-loss-without-slot-alarm.md) | A power loss of most servers raised no alarm for the slots that it stopped |
| [bug-powered-off-cell-is-ring-overrun](bug-powered-off-cell-is-ring-overrun.md) | A cell whose servers were all off lost its data as `ring_overrun` |
| [bug-process-alarm-hides-new-problem](bug-process-alarm-hides-new-problem.md) | An acknowledged `process_alarm` hid the process's next problem |
| [bug-promise-check-loss-on-all-slots](bug-promise-check-loss-on-all-slots.md) | The promise check once found a loss on every slot of one run (open) |
| [bug-proxies-ignore-added-servers](bug-proxies-ignore-added-servers.md) | Servers that `apply` added were never proxies |
| [bug-range-export-of-moved-slot](bug-range-export-of-moved-slot.md) | A time-range export put a moved slot into the wrong module's file |
| [bug-reads-answer-from-older-store](bug-reads-answer-from-older-store.md) | Reads answered from a store that had gone back |
| [bug-reboot-batch-exceeds-capacity](bug-reboot-batch-exceeds-capacity.md) | A reboot drained more servers at once than the others could replace |
| [bug-reboot-undrains-operator-drain](bug-reboot-undrains-operator-drain.md) | The end of a reboot undid an operator's drain |
| [bug-recovery-adds-stream-to-removed-slot](bug-recovery-adds-stream-to-removed-slot.md) | A recovery gave a removed slot with one stream the logs of both |
| [bug-recovery-applies-stale-bundle](bug-recovery-applies-stale-bundle.md) | Recovery applied the control servers' old bundle |
| [bug-recovery-forgets-archived-losses](bug-recovery-forgets-archived-losses.md) | An archived, incomplete dump became complete after a recovery |
| [bug-recovery-forgets-removed-slots](bug-recovery-forgets-removed-slots.md) | A recovery forgot removed slots, and their archive files were then deleted |
| [bug-recovery-hides-losses-of-removed-slots](bug-recovery-hides-losses-of-removed-slots.md) | A recovery hid the losses of removed slots |
| [bug-recovery-ignores-unmounted-files](bug-recovery-ignores-unmounted-files.md) | A recovery recorded the files of unmounted archive volumes as permanently lost |
| [bug-recovery-lists-replaced-file](bug-recovery-lists-replaced-file.md) | A recovery of etcd listed a replaced file beside its replacements |
| [bug-recovery-loss-outlasts-returned-archive](bug-recovery-loss-outlasts-returned-archive.md) | A loss that a recovery recorded outlasted the return of the archive |
| [bug-recovery-marks-archived-lost](bug-recovery-marks-archived-lost.md) | A recovery recorded an archived dump as lost |
| [bug-recovery-spreads-failed-version](bug-recovery-spreads-failed-version.md) | A recovery of etcd started the version whose rollout had halted |
| [bug-recovery-waits-for-removed-servers](bug-recovery-waits-for-removed-servers.md) | Wiped control servers formed no store once their bundles' other servers had been replaced |
| [bug-refusal-is-not-repeated](bug-refusal-is-not-repeated.md) | A refused command succeeded when its request ID was repeated |
| [bug-refused-command-applies-later](bug-refused-command-applies-later.md) | A refused `release` deleted the run later |
| [bug-release-forgotten-with-its-archivers](bug-release-forgotten-with-its-archivers.md) | A recovery recorded released data as lost once its archivers had been replaced |
| [bug-release-frees-nothing-on-full-disk](bug-release-frees-nothing-on-full-disk.md) | `release` freed nothing on a full archiver disk |
| [bug-release-gives-up-unchecked-file](bug-release-gives-up-unchecked-file.md) | `release` gave up a file whose copies were only unreadable |
| [bug-release-misses-isolated-alert](bug-release-misses-isolated-alert.md) | `release` did not see an alert that only cut-off agents held |
| [bug-release-retry-reports-no-change](bug-release-retry-reports-no-change.md) | `release` deleted a file and exited with 2 |
| [bug-released-drill-blocks-dump-export](bug-released-drill-blocks-dump-export.md) | Releasing a drill made a later dump unexportable |
| [bug-released-dump-forgets-losses](bug-released-dump-forgets-losses.md) | A released incomplete dump became complete in a recovery |
| [bug-released-slot-exceeds-capacity](bug-released-slot-exceeds-capacity.md) | A server saved one slot more than its capacity when a lease ended |
| [bug-removed-replica-keeps-removed-slot](bug-removed-replica-keeps-removed-slot.md) | Nobody read a removed slot of a removed replica |
| [bug-removed-selection-repeats-records](bug-removed-selection-repeats-records.md) | A follower whose slots had all been removed repeated their last records |
| [bug-removed-server-keeps-processes](bug-removed-server-keeps-processes.md) | A server that was removed while unreachable kept its processes |
| [bug-removed-slot-follower](bug-removed-slot-follower.md) | Following a slot that the configuration has removed |
| [bug-removed-slot-hides-pending-ticks](bug-removed-slot-hides-pending-ticks.md) | Removing a slot hid the loss of its pending ticks |
| [bug-removed-witnesses](bug-removed-witnesses.md) | An outage became `ring_overrun` once a writer's first witnesses were removed |
| [bug-renamed-partition-empties-share](bug-renamed-partition-empties-share.md) | Renaming a partition left a follower's old replicas without slots |
| [bug-renamed-partition-remainders](bug-renamed-partition-remainders.md) | A partition's rename hides it from old replicas and from a lagging follower (open) |
| [bug-repair-pass-waits-for-each-log](bug-repair-pass-waits-for-each-log.md) | `storage_unreadable` and repair waited for a busy controller's backlog once for each log |
| [bug-repair-test-omitted-health](bug-repair-test-omitted-health.md) | The test of three replicas no longer required `at_risk` |
| [bug-repair-waits-for-hung-target](bug-repair-waits-for-hung-target.md) | Repair waited for a wiped node that took no copy |
| [bug-repeat-returns-other-result](bug-repeat-returns-other-result.md) | A repeated command returned the outcome of another operator's command |
| [bug-repeated-rebalance-loses-result](bug-repeated-rebalance-loses-result.md) | A `rebalance` that had moved its slots exited with 4, or listed no moves |
| [bug-repeated-restart-reports-another](bug-repeated-restart-reports-another.md) | A repeated `restart cluster` reported a later restart's outcome |
| [bug-repeated-start-needs-removed-slot](bug-repeated-start-needs-removed-slot.md) | The repeat of a successful `run start` had an unknown outcome |
| [bug-replaced-file-blocks-drain](bug-replaced-file-blocks-drain.md) | A replaced archive file blocked its server's drain for ever |
| [bug-replica-endpoints-stale](bug-replica-endpoints-stale.md) | A declared process could not send alerts after the `api` role had moved |
| [bug-replica-stays-on-full-disk](bug-replica-stays-on-full-disk.md) | A replica on a full file system never started, and never moved |
| [bug-replicas-stay-in-one-rack](bug-replicas-stay-in-one-rack.md) | Replicas that failures had put in one rack stayed there |
| [bug-restart-borrows-no-room](bug-restart-borrows-no-room.md) | `restart cluster` left a full cell's slots without an owner |
| [bug-restart-never-delivered](bug-restart-never-delivered.md) | `restart process` succeeds, and the process never restarts |
| [bug-restart-request-id-reuse](bug-restart-request-id-reuse.md) | A reused request ID reported a restart that did not happen |
| [bug-restart-waits-for-broken-process](bug-restart-waits-for-broken-process.md) | A rolling restart or reboot waited without end for what was broken before it |
| [bug-restarted-agent-misjudges-dump](bug-restarted-agent-misjudges-dump.md) | A restarted agent ended a real dump early, or kept a cancelled drill |
| [bug-restarted-writers-wait-for-slots](bug-restarted-writers-wait-for-slots.md) | Restarted writers waited for their slots |
| [bug-restore-disables-new-installation](bug-restore-disables-new-installation.md) | A restore disabled an installation with other control servers |
| [bug-restore-drops-configuration-history](bug-restore-drops-configuration-history.md) | After `apply` and `restore` on a new installation, old runs named other configurations |
| [bug-restore-duplicates-renumbered-records](bug-restore-duplicates-renumbered-records.md) | Two backups restored a renumbered run and dump twice |
| [bug-restore-ends-open-run](bug-restore-ends-open-run.md) | A restore before the recovery ended the open run in the past |
| [bug-restore-into-new-installation](bug-restore-into-new-installation.md) | A restore on a new installation left the logs empty |
| [bug-restore-keeps-truncated-run](bug-restore-keeps-truncated-run.md) | A newer backup did not repair a run that an older one had truncated |
| [bug-restore-omits-reused-numbers](bug-restore-omits-reused-numbers.md) | A restore omitted a real dump whose number was in use, and `release` deleted its file |
| [bug-restore-revives-deleted-records](bug-restore-revives-deleted-records.md) | A restore revived a removed tag and a cleared loss |
| [bug-restored-runs-are-not-loaded](bug-restored-runs-are-not-loaded.md) | Controllers and API servers never loaded restored runs |
| [bug-resumed-writer-adopts-wrong-clock](bug-resumed-writer-adopts-wrong-clock.md) | A resumed writer adopted a wrong front-end clock |
| [bug-resumed-writer-is-reported-as-not-saving](bug-resumed-writer-is-reported-as-not-saving.md) | Status reported a resumed writer as not saving |
| [bug-resumed-writers-miss-peers](bug-resumed-writers-miss-peers.md) | Writers that restarted together without etcd did not know each other |
| [bug-returned-archive-copy-is-ignored](bug-returned-archive-copy-is-ignored.md) | Archive files that were away for a few seconds stayed lost |
| [bug-returned-file-cancels-no-indexed-loss](bug-returned-file-cancels-no-indexed-loss.md) | A returned archive file did not cancel a loss in the loss index |
| [bug-returned-lost-node-is-no-source](bug-returned-lost-node-is-no-source.md) | A disk that was declared lost and worked again could not supply its data |
| [bug-returned-owner-pauses-reads](bug-returned-owner-pauses-reads.md) | An owner read nothing for 2 s after a partition |
| [bug-returning-disk-archives-ticks-twice](bug-returning-disk-archives-ticks-twice.md) | A returning archiver disk put a run into the archive twice |
| [bug-returning-only-copy-deleted](bug-returning-only-copy-deleted.md) | A returning archiver's only copy of a dump was deleted |
| [bug-returning-server-replaces-restored-configuration](bug-returning-server-replaces-restored-configuration.md) | A returning server replaces a restored configuration (open) |
| [bug-reused-name-deletes-old-file](bug-reused-name-deletes-old-file.md) | A file whose name was reused was deleted as a surplus copy |
| [bug-reverted-scaling-repeats-records](bug-reverted-scaling-repeats-records.md) | Reverting `replicas` made one replica's state count records twice |
| [bug-revocation-not-written-back](bug-revocation-not-written-back.md) | A revocation that etcd had lost never reached a new API server |
| [bug-revoked-token-commits](bug-revoked-token-commits.md) | A revoked token committed commands |
| [bug-revoked-token-reads](bug-revoked-token-reads.md) | A returning API server served reads to a revoked token |
| [bug-revoking-admin-revokes-replacement](bug-revoking-admin-revokes-replacement.md) | Revoking `admin` after the phase `prepare` also revoked its replacement |
| [bug-rollback-drops-loss-alarms](bug-rollback-drops-loss-alarms.md) | A rollback of etcd removed unacknowledged `data_lost` alarms |
| [bug-rollback-forgets-command-results](bug-rollback-forgets-command-results.md) | After a rollback of etcd, a repeated request ID applied its command again |
| [bug-rollback-forgets-loan](bug-rollback-forgets-loan.md) | After a rollback, a lender could fill room that it had lent |
| [bug-rollback-forgets-losses](bug-rollback-forgets-losses.md) | A rollback of etcd and the controllers' disks forgot unarchived losses |
| [bug-rollback-loses-release](bug-rollback-loses-release.md) | After a rollback, a released run was listed as lost |
| [bug-rollback-reports-released](bug-rollback-reports-released.md) | After a rollback, intact data was called released |
| [bug-rollback-revives-drains](bug-rollback-revives-drains.md) | A rollback of etcd put ended drains back in force |
| [bug-rollback-revives-replica-epoch](bug-rollback-revives-replica-epoch.md) | A rollback that forgot only a move left the trigger with a refused epoch |
| [bug-rollback-trusts-writers-reports](bug-rollback-trusts-writers-reports.md) | Just after a rollback, a run could show nothing pending without evidence |
| [bug-rollout-with-more-slots-halts](bug-rollout-with-more-slots-halts.md) | A working version that followed more slots always failed its rollout |
| [bug-rollover-stale-override](bug-rollover-stale-override.md) | A rollover started runs with parameters that their type refuses |
| [bug-rollover-times-out-processes](bug-rollover-times-out-processes.md) | `run next` timed out on processes that kept their `transition_timeout_s` |
| [bug-run-type-change-ignores-order](bug-run-type-change-ignores-order.md) | A rollover to another run type ignored the `order` of optional processes |
| [bug-saved-follower-starts-in-future](bug-saved-follower-starts-in-future.md) | A follower of saved data that started under a wrong clock got nothing |
| [bug-saved-follower-stays-behind](bug-saved-follower-stays-behind.md) | A follower of saved data stayed behind on slots that were switched off |
| [bug-saved-follower-stays-in-future](bug-saved-follower-stays-in-future.md) | Open: a follower of saved data keeps a position from a wrong clock |
| [bug-schedule-retries-starve-api-server](bug-schedule-retries-starve-api-server.md) | Retries to hundreds of silent agents starved an API server |
| [bug-second-rollover-times-out-process](bug-second-rollover-times-out-process.md) | A second `run next` during a rollover timed out a process |
| [bug-share-of-declared-version](bug-share-of-declared-version.md) | `GET /replica/share` gave a replica the slots of the declared version |
| [bug-shared-client-loses-alert](bug-shared-client-loses-alert.md) | A client with over 100 waiting reads could not send an alert |
| [bug-short-stalls-add-up-to-eviction](bug-short-stalls-add-up-to-eviction.md) | Short stalls added up to an eviction |
| [bug-silent-node-delays-copies](bug-silent-node-delays-copies.md) | A node that answered no fence delayed copies, and its alarm lapsed |
| [bug-slot-queries-starve-in-failover](bug-slot-queries-starve-in-failover.md) | Reads of `/slots` hung after the loss of a rack or row |
| [bug-slot-readded-to-other-partition](bug-slot-readded-to-other-partition.md) | A slot that returned in another partition left its run with ticks that nobody captured |
| [bug-slow-archiver-stops-trims](bug-slow-archiver-stops-trims.md) | One slow archiver of three stopped all trims |
| [bug-slow-cell-makes-others-pending](bug-slow-cell-makes-others-pending.md) | A silent cell made the other cells' saved ticks `pending` |
| [bug-slow-disk-stays-in-nodeset](bug-slow-disk-stays-in-nodeset.md) | A very slow disk stayed in its nodesets |
| [bug-slow-disks-are-not-lent](bug-slow-disks-are-not-lent.md) | Slow disks were not lent to a cell that had none |
| [bug-slow-frontend-stalls-live-follower](bug-slow-frontend-stalls-live-follower.md) | A slow link to one front-end withheld a live follower's data of all others |
| [bug-slow-link-wastes-proxy-requests](bug-slow-link-wastes-proxy-requests.md) | A writer on a saturated link lost data beside willing proxies |
| [bug-slow-server-stays-standby](bug-slow-server-stays-standby.md) | A server that was evicted as too slow stayed a standby |
| [bug-slow-writers-without-control-plane](bug-slow-writers-without-control-plane.md) | Slow writers lost data beside idle servers while the control plane was down |
| [bug-space-alarm-outlives-member](bug-space-alarm-outlives-member.md) | A space alarm outlived its member, and the store stayed read-only |
| [bug-stalled-disks-prevent-loan](bug-stalled-disks-prevent-loan.md) | A cell whose disks stalled borrowed none |
| [bug-standby-cpu-share-is-guessed](bug-standby-cpu-share-is-guessed.md) | A term moved every 30 s among starved controllers, or stayed with a starved one |
| [bug-starved-archivers-never-catch-up](bug-starved-archivers-never-catch-up.md) | Archivers that are all short of CPU time never catch up (open) |
| [bug-starved-controller-keeps-term](bug-starved-controller-keeps-term.md) | A controller with 2% of a core kept its term beside standbys with 20% |
| [bug-starved-controller-test-order](bug-starved-controller-test-order.md) | The test of starved controllers depended on the order of events |
| [bug-starved-controllers-depose-each-other](bug-starved-controllers-depose-each-other.md) | Controllers that were all short of CPU time kept deposing each other |
| [bug-stop-after-outage-ignores-dump](bug-stop-after-outage-ignores-dump.md) | A timed or deferred stop landed inside an acknowledged dump |
| [bug-stop-inside-isolated-dump](bug-stop-inside-isolated-dump.md) | A stop landed inside a dump whose alert only an unreachable agent held |
| [bug-storage-fills-without-alarm](bug-storage-fills-without-alarm.md) | A dump left a run without space, with no alarm before |
| [bug-storage-loan-is-used-late](bug-storage-loan-is-used-late.md) | A dump lost data as `storage_full` beside borrowed, empty disks |
| [bug-store-recover-unconfirmed-token](bug-store-recover-unconfirmed-token.md) | `store recover` does not confirm its token |
| [bug-surplus-copy-deleted-unchecked](bug-surplus-copy-deleted-unchecked.md) | A surplus archive copy was deleted without a check of the one that stays |
| [bug-test-notice-starts-dump](bug-test-notice-starts-dump.md) | A notice with `alert_type: TEST_COINC_MSG` started a real dump |
| [bug-timeout-skips-history-pruning](bug-timeout-skips-history-pruning.md) | One timeout skipped the pruning of history |
| [bug-transitions-follow-failed-declaration](bug-transitions-follow-failed-declaration.md) | After a halted rollout, the good version got the transitions of the failed declaration |
| [bug-trigger-starved-at-niceness-10](bug-trigger-starved-at-niceness-10.md) | A replacement trigger at niceness 10 sent its alert too late |
| [bug-unadopted-stale-replica](bug-unadopted-stale-replica.md) | A replica whose monitor stalled at the agent's start kept running beside its replacement |
| [bug-uncatalogued-file-judged-by-trims](bug-uncatalogued-file-judged-by-trims.md) | A file outside the catalogue was judged without the releases |
| [bug-unconfirmed-move-has-no-event](bug-unconfirmed-move-has-no-event.md) | A move that etcd did not confirm had no event |
| [bug-unknown-cell-shown-as-zero](bug-unknown-cell-shown-as-zero.md) | A cell without a controller was shown as zero and down |
| [bug-unknown-cell-suppresses-alarms](bug-unknown-cell-suppresses-alarms.md) | While one cell was off, no alarm cleared |
| [bug-unknown-move-is-called-refused](bug-unknown-move-is-called-refused.md) | A `move` that was reported as refused moved slots |
| [bug-unknown-time-begins-early](bug-unknown-time-begins-early.md) | The unknown time of an outage began over 2 s early |
| [bug-unreadable-agent-cache](bug-unreadable-agent-cache.md) | A read error on `agent.json.gz` ended every new agent |
| [bug-unreadable-backlog-delays-trigger](bug-unreadable-backlog-delays-trigger.md) | An unreadable archived range delayed every batch of a follower |
| [bug-unreadable-file-delays-later-files](bug-unreadable-file-delays-later-files.md) | One unreadable archive file delayed a follower's later files |
| [bug-uptime-counts-time-before-existence](bug-uptime-counts-time-before-existence.md) | Uptime counted the time before a slot or the cluster existed |
| [bug-verify-calls-returned-file-lost](bug-verify-calls-returned-file-lost.md) | `verify` called a returned archive file lost while it was being checked |
| [bug-verify-fails-after-controller-change](bug-verify-fails-after-controller-change.md) | `verify` reported a violation just after a change of run controller |
| [bug-version-good-before-replay](bug-version-good-before-replay.md) | A version that never finished `configure` became the good version |
| [bug-webhook-misses-short-alarm](bug-webhook-misses-short-alarm.md) | The webhook missed the raising of a short alarm |
| [bug-wiped-member-founds-second-store](bug-wiped-member-founds-second-store.md) | One wiped disk created a second etcd cluster |
| [bug-withdrawn-last-copy-deleted](bug-withdrawn-last-copy-deleted.md) | The last intact copy of a dump's ticks was deleted after a withdrawal |
| [bug-withdrawn-next-is-unknown](bug-withdrawn-next-is-unknown.md) | A `run next` whose following run was withdrawn exited with 3 on every repeat |
| [bug-witness-has-no-checksum](bug-witness-has-no-checksum.md) | A controller's record of the store had no checksum |
| [bug-writer-exits-isolate-all-slots](bug-writer-exits-isolate-all-slots.md) | Repeated exits of all writers left half of the slots without an owner |
