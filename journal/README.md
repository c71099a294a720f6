# Journal

Each file records one decision: the problem, the options, their figures and what failed. It describes the code of its own time.
[Architecture](../docs/architecture.md) describes today's design. In files older than [cells](cells.md), "the controller" is
one process that did the work of both kinds.

A **record** has measurements or findings at the commits that it names, and no decision that could be superseded.
The history between 0.3.1 and the candidate for 0.4.0 was lost, so the commits and branches of that time that these files name no longer exist.

## The log and failover

| File | Subject | Status |
|---|---|---|
| [writer-core](writer-core.md) | The writer is a decision core without I/O, over groups of logs. | Holds |
| [one-nodeset-per-process](one-nodeset-per-process.md) | Each process has one nodeset, with its local disk first. | Holds |
| [dormant-third-lease](dormant-third-lease.md) | A third writer is leased in advance, and sleeps. | Holds |
| [rejoin](rejoin.md) | Restarted storage nodes and writers rejoin their leases without a controller. | Holds |
| [refill](refill.md) | A restarted storage node restores its copies without a controller. | Holds |
| [writer-fixed-cost](writer-fixed-cost.md) | Heartbeats, phases and groups: each one's gain. | Holds in part. [Flushing in phase](flush-in-phase.md) was adopted later. |
| [flush-in-phase](flush-in-phase.md) | Why a flush is slow, the shared phase and the steady plan. | Holds |
| [lost-peer-messages](lost-peer-messages.md) | Duplicates from lost reports and heartbeats. | Holds |
| [save-first](save-first.md) | Two writers hold leases at all times, and the log is decided after the data is saved. | Holds in part. [route-by-progress](route-by-progress.md) and [leases-by-progress](leases-by-progress.md) replace its rules of help and eviction. |
| [log-bookkeeping](log-bookkeeping.md) | Bounded commits, pages of extents, and one work queue. | Holds |
| [rebuilding-extent-logs](rebuilding-extent-logs.md) | One retired lease rebuilds the logs after a rollback or a migration. | Holds |
| [second-failure](second-failure.md) | Repair starts as soon as a node counts as down. | Holds |
| [endangered-slots](endangered-slots.md) | Slots that nobody saves go before all other lease changes. | Holds |
| [loss-reasons-need-evidence](loss-reasons-need-evidence.md) | A reason that names a cause needs evidence for its tick. | Holds |
| [where-the-time-goes](where-the-time-goes.md) | A dump through a rack loss at four rates: phases, tails and waits. | Record |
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
| [overload-feedback](overload-feedback.md) | Four loops that kept a cluster overloaded after its cores had returned. | Holds |
| [idle-writers](idle-writers.md) | Writers without a window poll and report less often. | Holds |
| [cpu-overload](cpu-overload.md) | Four feedback loops that turned a lack of CPU time into more work. | Holds in part. [log-bookkeeping](log-bookkeeping.md) replaces its slices, and [leases-by-progress](leases-by-progress.md) its rules of eviction. |
| [overload](overload.md) | Loss reasons and stability at the limit of disks and links. | Holds in part. [route-by-progress](route-by-progress.md) replaces its windows and its sharing of a backlog. |
| [unusable-storage-nodes](unusable-storage-nodes.md) | The controller replaces storage nodes that writers report as late. | Superseded by [route-by-progress](route-by-progress.md) and [leases-by-progress](leases-by-progress.md). Writers bypass such a node, and it stays listed. |

## Controllers

| File | Subject | Status |
|---|---|---|
| [start-and-stop](start-and-stop.md) | Owners confirm a start, and ended runs are committed in sweeps. | Holds |
| [slot-queries](slot-queries.md) | `GET /slots` shares one pass, or says how old it is. | Holds |
| [control-plane-idle-cost](control-plane-idle-cost.md) | Probes, agents' wake-ups and imports. | Holds |
| [cells](cells.md) | One run controller, and one controller per cell. | Holds |
| [cell-loans](cell-loans.md) | A cell borrows capacity, and no slot changes its cell. | Holds |
| [one-placement-function](one-placement-function.md) | One search for the controller, `apply`, `drain` and `config check`. | Holds |
| [starved-controller](starved-controller.md) | A controller without CPU time yields its term. | Holds |
| [control-plane-history](control-plane-history.md) | What a controller cannot know is shown as unknown, and its outages are recorded. | Holds |
| [controller-load](controller-load.md) | A time budget for each kind of query. | Superseded by the work queue of [log-bookkeeping](log-bookkeeping.md), and by [cells](cells.md). |
| [steady-reports](steady-reports.md) | Steady writers of a large cell report less often. | Holds |
| [large-cluster](large-cluster.md) | 1,080 servers under one controller, with timers that grow with the size. | Superseded by [cells](cells.md). No timer depends on the cluster's size now. |

## Runs, alerts and commands

| File | Subject | Status |
|---|---|---|
| [run-control-record](run-control-record.md) | One etcd key orders all runs and dumps. | Holds |
| [direct-path](direct-path.md) | Alerts and transitions reach the writers without a controller. | Holds |
| [proposed-windows](proposed-windows.md) | Writers get a window before etcd does. | Holds |
| [alert-batches](alert-batches.md) | Alerts are recorded in batches, and held as merged windows. | Holds |
| [long-run-history](long-run-history.md) | Reports over 100,000 runs. | Holds |
| [alert-acknowledgement](alert-acknowledgement.md) | An alert succeeds only when writers hold its window. | Holds in part. [direct-path](direct-path.md) changes which agents a command asks, and what a writer checks. |
| [alert-paths](alert-paths.md) | An alert goes both to etcd and to the agents. | Holds in part. [alert-acknowledgement](alert-acknowledgement.md) replaces its spread of calls and its rule of the earliest acceptance. |
| [command-preconditions](command-preconditions.md) | A command names the state that it expects. | Holds |
| [configuration-parsing](configuration-parsing.md) | Types, limits and truncation of the YAML file. | Holds |
| [command-latency](command-latency.md) | The start-up and the slow paths of each command. | Record |

## Health, alarms and clocks

| File | Subject | Status |
|---|---|---|
| [dump-notifications](dump-notifications.md) | Every API server announces dumps, in turns. | Holds |
| [explain](explain.md) | Writers and agents remember episodes, which the API joins into incidents. | Holds |
| [health-from-outcomes](health-from-outcomes.md) | Health follows from what is saved, not from known causes. | Holds. Since [cells](cells.md), its bound of 3 s applies at any size. |
| [alarm-causes](alarm-causes.md) | One fault raises one alarm. | Holds |
| [supernova-live-time](supernova-live-time.md) | The share of time in which a burst would have been dumped. | Holds |
| [cluster-clock](cluster-clock.md) | No single front-end or wall clock is trusted. | Holds |
| [frontend-down-evidence](frontend-down-evidence.md) | A front-end's silence counts as `frontend_down` only if other servers confirm it. | Holds |
| [status-snapshot](status-snapshot.md) | Polling clients share one read of etcd and one health report. | Holds |
| [unconfirmed-figures](unconfirmed-figures.md) | A figure that no controller has confirmed is unknown. | Holds |
| [shift-console](shift-console.md) | The console polls the ordinary API, and has no build step. | Holds |

## etcd

| File | Subject | Status |
|---|---|---|
| [value-checksums](value-checksums.md) | Checksums of etcd's values and of JSON files. | Holds |
| [etcd-client](etcd-client.md) | Probes, resends, and a receipt that applies each commit once. | Holds |
| [etcd-members](etcd-members.md) | A member that restarts rejoins as a learner. | Holds |
| [etcd-memory](etcd-memory.md) | Settings that bound etcd's memory. | Holds |
| [etcd-versions](etcd-versions.md) | Supported versions, and their known faults. | Holds |
| [history-position](history-position.md) | Every command advances one position, and what precedes a lost one is unknown. | Holds |
| [merging-histories](merging-histories.md) | A recovery merges two histories. | Holds |
| [etcd-learners-and-founders](etcd-learners-and-founders.md) | A leaderless learner stops, and founding a store needs a majority. | Holds |
| [older-store](older-store.md) | Detecting and recovering a store that has gone back in time. | Holds in part. [rebuilding-extent-logs](rebuilding-extent-logs.md) replaces its rebuilding of chains, and [cells](cells.md) divides the recovery. |
| [reads-after-an-election](reads-after-an-election.md) | Reads go through the Raft log. | Holds in part. Since [failover-latency](failover-latency.md), they do so only after a late read. |

## Storage and the data path

| File | Subject | Status |
|---|---|---|
| [local-copy](local-copy.md) | The first copy goes through a memory file. | Holds |
| [local-copy-on-separate-machines](local-copy-on-separate-machines.md) | A rack loss near the links' limit, on 18 servers. | Record |
| [memory-bandwidth](memory-bandwidth.md) | Why a byte costs more on a full machine, and what one slot waits for. | Holds |
| [fast-logs](fast-logs.md) | The writer at 1.7 GB/s per slot. | Holds |
| [small-append-cost](small-append-cost.md) | What a small append costs a storage node. | Record |
| [real-rate-breakdown](real-rate-breakdown.md) | Where the time goes at the real rate. | Record |
| [front-end-library](front-end-library.md) | The ring in shared memory, and its server. | Holds |
| [udp-gateway](udp-gateway.md) | Receiving the electronics' frames. | Holds |
| [frequent-gaps](frequent-gaps.md) | Frequent short gaps are stored with the data, and totalled in etcd. | Holds |
| [triggered-capture](triggered-capture.md) | Front-ends cut trigger windows into a dense stream. | Holds |
| [trigger-decisions](trigger-decisions.md) | How a decision reaches the front-ends: duplicates, one rate limit and dead time. | Holds |
| [trigger-records](trigger-records.md) | One assembler, and finding one record among a million. | Holds |
| [data-path-cpu](data-path-cpu.md) | Polled peer reports, shared timers and a minimum commit interval. | Holds in part. A [commit delay](flush-in-phase.md) has replaced the interval. |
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
| [confirmed-archive-copies](confirmed-archive-copies.md) | Health counts only confirmed archive copies. | Holds |
| [export-of-fast-slots](export-of-fast-slots.md) | Repair, archiving and `export` at the real rate. | Holds |
| [archive-and-retention](archive-and-retention.md) | Logs are archived, not runs. A file is staged, catalogued and then published. | Holds in part. [rebuilding-extent-logs](rebuilding-extent-logs.md) changes where files end, and [archive-throughput](archive-throughput.md) how dumps are divided. |
| [one-record-per-tick](one-record-per-tick.md) | One extent, file or loss accounts for each tick. | Holds |
| [archive-throughput](archive-throughput.md) | The speed of archiving, `verify` and `export`. | Holds |
| [first-dump-file](first-dump-file.md) | A dump begins with short files. The hole before it never delayed them by 65 s. | Holds |
| [getting-data-out](getting-data-out.md) | Downloads, off-site marks, tags and time ranges. | Holds |
| [reading-saved-data](reading-saved-data.md) | One stateless endpoint returns pages of a log. | Holds in part. Since [live-followers](live-followers.md), followers ask the writers and not a controller. |

## Declared processes and triggers

| File | Subject | Status |
|---|---|---|
| [process-supervision](process-supervision.md) | A monitor for each process outlives the agent. | Holds |
| [process-transitions](process-transitions.md) | Processes get target states, in the order of the data flow. | Holds |
| [process-absences](process-absences.md) | A run records when a required process was missing. | Holds |
| [last-good-version](last-good-version.md) | A failed rollout returns to the last good version. Dump events and limits. | Holds |
| [upgrade-switch](upgrade-switch.md) | One simultaneous switch of release takes 1.7 s on `small`, and over 20 s on `lab`. | Not released |
| [live-followers](live-followers.md) | Followers work without a run or a control plane. | Holds |
| [departed-slots](departed-slots.md) | A slot that leaves a share is read up to the tick of the `apply`. | Holds |
| [followers-get-no-guesses](followers-get-no-guesses.md) | A follower is told what is not known. | Holds |
| [deaf-listener](deaf-listener.md) | The listener notices when it would miss a notice. | Holds |
| [run-types-and-rollouts](run-types-and-rollouts.md) | Run types, ports, rollouts and limits. | Holds in part. [last-good-version](last-good-version.md) replaces its rollouts and cgroups. |
| [followers-and-alert-feeds](followers-and-alert-feeds.md) | Followers' checkpoints, and the listener for alert feeds. | Holds in part. [live-followers](live-followers.md) and [deaf-listener](deaf-listener.md) have the later designs. |

## Security

| File | Subject | Status |
|---|---|---|
| [tokens-without-etcd](tokens-without-etcd.md) | Revocable tokens that work without a quorum. | Holds |
| [installation-checks](installation-checks.md) | Undeclared rates, loopback names, incompatible restarts and the browser's certificate. | Holds |
| [foreign-software](foreign-software.md) | Wrong assumptions about brokers, kernels, HTTP and libraries. | Holds |
| [credential-rotation](credential-rotation.md) | Rotation replaces the installer's token, and refuses an early phase. | Holds |

## Test methods

| File | Subject | Status |
|---|---|---|
| [ci-runs](ci-runs.md) | Every full CI run of the candidate for 0.4.0. | Record |
| [flaky-tests](flaky-tests.md) | The tests that failed now and then, their causes and their trials. | Record |
| [real-rate-instrument](real-rate-instrument.md) | A cheap front-end, audit and checksum disk. | Holds |
| [sustained-disk-rate](sustained-disk-rate.md) | The loaded benchmarks use the rate that the disk sustains. | Holds |
| [seeded-simulation](seeded-simulation.md) | The real daemons on virtual time, and what the seeds found. | Holds |
| [simulated-archive](simulated-archive.md) | The real archivers on virtual time. | Holds |
| [real-cells](real-cells.md) | Several cells on real clusters, and what a cell without a controller shows. | Holds |
| [cell-simulation](cell-simulation.md) | Several cells on virtual time. | Holds |
| [cores-for-tests](cores-for-tests.md) | Each test has its own cores, and a failure keeps its evidence. | Holds |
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
| [promises](promises.md) | What the documents of 0.4.0 promise beyond 0.3.1, with each promise's test, and the added limits. | Record |
| [promise-check](promise-check.md) | The independent checks of P1 to P6, and their findings. | Record |
| [promise-check-backfill](promise-check-backfill.md) | Why the promise check had no verdict on `lab`, and its first one. | Record |
| [release-checks-0.4.0](release-checks-0.4.0.md) | Every benchmark trial and fault campaign before release 0.4.0. | Record |
| [release-checks-0.4.0-installs](release-checks-0.4.0-installs.md) | Upgrades, installations, an hour of runs, and new seeds before 0.4.0. | Record |
| [testers-0.4.0-promises](testers-0.4.0-promises.md) | The independent promise check of 0.4.0. | Record |
| [testers-0.4.0-core-clients-operations](testers-0.4.0-core-clients-operations.md) | The independent tests of the core, the clients and the operator's tools. | Record |
| [earlier-figures](earlier-figures.md) | Figures that the manual listed before 0.4.0. | Record |
| [benchmark-rules](benchmark-rules.md) | The benchmarks' rarer fields and exact rules. | Record |
| [replaced-tests](replaced-tests.md) | Whether each replaced test is as strict as before. | Record |
| [weakenings-0.4.0](weakenings-0.4.0.md) | What 0.4.0 had weakened, and what was restored. | Record |
| [changed-tests-0.4.0](changed-tests-0.4.0.md) | Whether each test that changed in 0.4.0 is as strict as before. | Record |
| [testers-0.4.0-triggers](testers-0.4.0-triggers.md) | The independent test of triggers, front-ends, `explain` and the upgrade. | Record |
| [manual-0.4.0](manual-0.4.0.md) | How the manual was shortened, and what the cut lost at first. | Record |
| [release-review](release-review.md) | The review of release 0.1.0. | Record |
| [style-review](style-review.md) | The code beside its style examples. | Record |
| [separate-machines](separate-machines.md) | Installation, upgrades and failures on separate machines. | Record |
| [noise](noise.md) | Why short stalls and packet loss moved healthy slots. | Record |
| [memory-growth](memory-growth.md) | Why daemons grew in chaos trials. | Record |
| [two-core-slack](two-core-slack.md) | Making the demo and the tests pass on two cores. | Record |
| [overloaded-chaos](overloaded-chaos.md) | Four chaos trials on two cells without spare CPU time. | Record |
| [contradictions](contradictions.md) | How each contradiction in the documents of 0.3.0 is settled. | Record |
| [baseline](baseline.md) | The first figures of `rack-loss`. | Record |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.1 cost a failover | Record |
| [overload-leads](overload-leads.md) | Unexplained failures under load, tried again | Record |
| [changed-tests-0.3.1](changed-tests-0.3.1.md) | Review of the tests that changed in 0.3.1 | Record |
| [evidence-review-archive](evidence-review-archive.md) | What the archive's deletions and verdicts rest on | Record |
| [evidence-review-recovery](evidence-review-recovery.md) | Review: does recovery delete or condemn data on missing evidence? | Record |
| [evidence-review-storage](evidence-review-storage.md) | Review: what storage does on missing or old evidence | Record |

Single bugs have [their own directory](bugs/README.md).
