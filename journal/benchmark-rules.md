# The benchmarks' finer rules

This record has the fields, limits and checks at release 0.4.0 that [Benchmarks](../docs/benchmarks.md) summarizes or leaves out. They matter to someone who changes an instrument, or disputes a verdict.

## Cases and fields

| Name | Profile | Trials | Dump | Case |
|---|---|---|---|---|
| `slow-server` | `lab` | 6 | 20 s | After the look-back, the busiest server's link, disk or CPU drops to a quarter of what it used. Trials take turns among these, with and without the control plane, unless `--resource` or `--no-control-plane` selects one. |
| `cpu-shortage` | `two-cells` | 10 | 100 s | After the look-back, all servers together get half of the cores that they used, by CPU affinity, for the dump's duration less 40 s. The front-ends are exempt. 25 s after the cores return, all servers stall for 48% of the ring. It fails if a tick that had 2 s of ring headroom at the return is lost or saved late, or if health is `degraded` 15 s after the return. Use `taskset` to give it 8 cores. |
| `noise` | `lab` | 1 | 20 s, every 3 min | For `--duration` (default `30m`) of a run, every server loses 1% of its packets, and stalls of 0.25, 0.5, 1 or 2 s follow each other at gaps of 0.1 to 0.4 s. Three in four stop one server, and the others partition its rack. A quarter aim at controllers' servers. It fails if `duplicate_fraction` exceeds 0.05. `first_move_events` holds the first five `slots_moved` messages with the stalls before them. |
| `throughput` | 3 servers | 3 | 0.1 s | A 2 s look-back of 2 GB/s, in fragments of up to 1 MiB, is drained by one readout process from six slots and from one, to the disk and to `/dev/shm`, and by eight processes from eight slots. |
| `overload` | `lab` | 3 | 1 s | No fault, at `--load 1.5`, with a look-back of 7.5 s. A loss fails the trial only if health was not `degraded` before it. |

`--controller-cpu-percent 10` holds each controller to a tenth
of a core with [`slow-cpu`](../docs/simulation.md), from the alert until the dump's last tick has left the ring.

On `large`, the [simulator](../docs/simulation.md) gives the control plane its own cores, in place of its own machines. Of 32
cores, the servers with a controller, an etcd member or an API share 9, and everything else has 23. Run benchmarks on an
otherwise idle machine. On a virtual machine, check the steal time too, because a busy host delays every simulated server.

| Field of a trial | Meaning |
|---|---|
| `resume_s` | From the fault to the first acknowledgement of new data, for the slowest stream of the slots that lost their owner or a replica. Data is new if it ended after the fault or, for a standby or a new owner, if it is the last fragment before it. |
| `readout_bytes_per_cpu_s` | Payload per second of the readout process's user and system time. |
| `disk_rate_fraction` | The payload rate of all replicas together with eight readout processes, over `disk_bytes_per_s`: the best of one, three and eight writers of synced 16 MiB direct writes from huge pages, measured in the same trial. |
| `offered_bytes_per_s`, `roofline_bytes_per_s`, `mean_relay_bytes_per_s` | The dump's payload rate, the roofline, and the relay's rate with the disk's burst included. |
| `avoidable_loss_s`, `degraded_s`, `needed_cores`, `recovered_cores`, `stall_min_ring_headroom_s` | In `cpu-shortage`: the seconds lost, over all logs, of ticks that had 2 s of headroom when the cores returned, or came later; the time from the return until health was no longer `degraded`, or else until the stall; the servers' CPU use before the shortage, and from 15 s after it; and the least headroom from the stall on. `min_ring_headroom_s` counts only those ticks. |
| `saved_bytes_per_s`, `degraded_before_loss_s`, `peak_readout_memory_bytes`, `peak_storage_memory_bytes` | In `overload`: the dump's payload saved per second, without duplicates; the time from `degraded` until the first lost tick left the ring; and the largest process. |
| `memory_single_slot_bytes_per_s`, `memory_six_slot_bytes_per_s`, `memory_roofline_bytes_per_s` | CPU ceilings: the rates with storage on tmpfs, where a sync is free. |
| `single_slot_roofline_fraction`, `readout_cpu_ratio` | One slot's rate over the roofline, and the readout process's CPU time per byte over the relay's. |
| `single_slot_bytes_per_s` | The rate at which one slot's backlog drains, which is the highest rate that it can hold. The synthetic front-end and a disk shared by both replicas can limit it. |
| `frontend_cpu_s_per_gb`, `cpu_s_per_gb_by_kind`, `cluster_cores` | The same for other processes. `simulator` is the interception of disk calls. The kernel charges a packet's whole path, with the simulator's routing, to the process that causes it to be sent. |
| `takeover_s` | From the fault until another writer has saved part of each fast slot's dump. |
| `slow_peak_unsaved_age_s` | The peak unsaved age of the slow slots. This, `peak_unsaved_age_s` and `min_ring_headroom_s` cover the whole trial. |
| `reply_p99_outside_dumps_s` | The same without the triggers from an alert to its dump's end. A look-back on `lab` saturates a machine of 32 cores. |
| `triggered_peak_unsaved_age_s` | `peak_unsaved_age_s` of the `triggered` stream alone |
| `reference_dump_peak_unsaved_age_s`, `flooded_dump_peak_unsaved_age_s` | The same for each of the last two dumps |

## Chaos

```sh
runctl bench chaos [--profile P] [--faults N] [--trials N] [--seed S] [--json]
```

A trial injects `--faults` faults (default 100), about 1.5 a second, so most overlap. It uses every kind of
`sim fault`, on processes, servers, racks, the surface site and front-ends. Most last up to 6 s, and 8% outlast the ring.
About one fault in 25 is a `control-outage`, half of which outlast the ring: all controllers, all etcd members or both are paused,
cut off, or paused and then killed. Or one active controller or all controllers get 1% of a core. A `group-outage` is as frequent and
has the same limits. It pauses or kills the run controllers, or those of one cell. A run is started or resumed
just before each, unless that takes over 1.5 s. `reopened_run_count` says for how many of the `control_outage_count` that
happened, and `uncontrolled_rack_fault_count` counts the rack faults that began during one.
In a trial of at least 60 faults on a cluster that survives two racks, such as `six-racks` or `lab`, three more kinds pause the control plane for two
ring depths. In a `two-rack-outage` two racks are off meanwhile, and in `power-cycles` three are off in turn, 0.5 s apart.
In a `restart-wave` the writers and storage nodes of four racks are killed, one rack every 2.5 s. Each waits until all other faults have ended.
Between the faults come alerts, exclusions, moves, rebalances, drains, process restarts, and rolling restarts that are cancelled
after the first rack. Four clients race run commands and drop replies, and three poll the status. The seed fixes the
random draws, but the schedule also depends on how fast the cluster recovers, so a seed does not replay exactly. `actions`
lists what was done.

The schedule stays within what the design tolerates. A node counts as unavailable from the start of an action until the
API shows that it has recovered. Servers that are down get no further process, network or slow-disk fault.

| Limit | Rule |
|---|---|
| Capacity | The available readout processes can hold every slot, and `replica_count` racks have available storage. One cell may run out of either, and must then borrow. `loan_count` counts the events `capacity_borrowed`. Random faults seldom cause one. |
| Control plane | One API server is available. So are a quorum of etcd, a run controller and a controller of each cell, but for a `control-outage`. |
| Standbys | During a `control-outage`, all the readout processes, their agents and the storage nodes that have failed since every slot last had a standby and a spare storage node are in one rack. The only operator commands are alerts and run commands. |
| Copies | Fewer than `replica_count` racks, or archivers, are wiped, rolled back or corrupted until an audit finds every copy repaired. |
| Front-ends | One module fails at a time, for at most 40% of a look-back's ring headroom. A link that is down has no such limit. |

Then the faults end and the trial checks the following. A failure is listed in `violations` or `audit_violations`, the
exit code is 1, and the output of every process is kept in a file in `--directory`.

| Check | Requirement |
|---|---|
| Recovery | The cluster becomes healthy, and no tick stays pending. |
| Data | The audit passes, and so does `verify` for every run and dump. |
| Losses | The only ones are `frontend_down` gaps of a module that was halted, or a link that was down, at that time. Beside a silent rack, a halted module's are `cause_unknown`. They are counted in `frontend_down_ticks`, not in `lost_ticks`. |
| Moves | Of the `move_count` observed moves, `healthy_moves` is 0. A move is healthy unless an action affected the owner's server within the last 10 s, or an operator asked for it. After an action that restarts the owner, outages of etcd or of that cell's controllers do not count toward the 10 s, because nobody can replace the owner then. |
| Run control | The clients' history is linearizable, and no dump is cut short. |
| Resume bound | `peak_unsaved_age_s` is below 10 s, and `min_ring_headroom_s` is not negative. |
| Health | No status is `healthy` or `at_risk`, and no run starts, [3 s into a slot's outage](../docs/testing.md). `slot_outage_count` counts the outages that lasted so long, and `health_claim_count` the replies checked. |
| Alerts | The window of each of the `acknowledged_alert_count` acknowledgements is stored or listed as a loss. |
| Triggers | With `trigger_types`, as from `--set 'trigger_types=[{name: a, before_s: 0.001, after_s: 0.002, max_rate_hz: 10}]'`, two clients send 20 triggers a second, some of them repeated or invalid. Each [accepted one has one record, and each refused one is dead time](../docs/testing.md). `trigger_outcomes` and `trigger_record_states` count them. |
| Memory and open files | For each process that lives through half of the trial, the minimum over its last quarter exceeds that over its second by at most 64 MiB and 32 files. An etcd member's memory counts only after it has received the 6,000 Raft entries that it retains. The first connection to and from each live process is not counted, nor are the first three that an etcd member accepts from it, and a paused process keeps its last count of files. One daemon of each kind is never restarted. `resources` has the figures, and is empty if the trial was too short for eight samples. A slow leak shows only in a long trial. |

`load_average` and `machine_sync_latency_s` are the machine's maxima during the faults. All simulated servers share its
cores and its disk, so a stall of those is a fault of every server at once. `resume_s` and `orphaned_slots`
are null, because overlapping faults leave them undefined.

### Bursts

```sh
runctl bench chaos --trigger examples/supernova_trigger.py --bursts N [--faults 0] [--profile P]
```

Two replicas of the trigger follow all slots, and a trial injects a burst about every 10 s. Each burst needs an alert with its
own time and a complete dump with its whole look-back. Runs are open about half of the time. The first fifth of the bursts precede
all faults. The others take turns with these scenarios, whose faults outlast the look-back's headroom:

| Scenario | Fault |
|---|---|
| `control-outage` | An outage that starts 0.5 to 2 s before the burst |
| `trigger-servers` | Both replicas' servers lose power, up to 0.5 s before it. If the limits above never allow that, one does. |
| `api-servers` | All API servers but one lose power, up to 0.5 s before it |
| `random-faults` | None of its own |

The random schedule runs meanwhile, unless `--faults` is 0. It sends no alerts, spares the front-ends, and leaves one replica
working. Each entry of `bursts` has `alert_s`, from the burst's first tick to its first alert's `accepted_tick`, and `first_save_s`, to
the first durable acknowledgement of its dump. `--trigger` alone adds the trigger to any benchmark.

## Command latency

`python -m runctl.sim.bench.commands PROFILE` boots a cluster, takes a 5 s run, and prints JSON lines with three wall
times for each command and endpoint. A command is timed from its process's start to its exit. On 32 cores, `small` takes
about 1 minute, `lab` 1.5 and `large` 5.5.

| Key | What is timed |
|---|---|
| `boot_s` | The cluster's boot, once. |
| `one_run_s` | Start-up, `status`, `get`, `describe`, `report uptime`, their endpoints, `/metrics` and `/store/backup`. |
| `unchanged_s` | `apply` of an unchanged file. |
| `changes_s` | `run start`, `run next`, `run stop`, and `apply` of a changed file. |
| `past_runs_s` | The commands and endpoints that read the history, after 10,000 past runs were added. |
| `archived_run_s` | `verify` and `export` of the 5 s run. They come last, so that the run has had time to reach the archive. |

`python -m runctl.sim.bench.control_load PROFILE` times 100 runs back to back, and then `GET /slots` and `GET /status`, each with 50 clients,
through a dump with a rack loss.

## Cores

`python -m runctl.sim.bench.cores PROFILE` boots a cluster, and prints one JSON line each for `idle`, `run`, `lookback` and `dump`,
with the cores and the wake-ups per second of each kind of process. No client polls and nothing fails. `lab` takes about 30 s.

## Breakdown

```sh
python -m runctl.sim.bench.breakdown PROFILE [--bytes-per-s RATE] [--dump-s 100] [--fault-s 20] [--directory DIR]
```

It runs one audited dump through the loss of the fullest rack, and shows where the time went. No client polls. For the first
save, the look-back, the failover and the dump's end, it prints when half, 90% and all of the writers had finished, and the load of the last.
Up to the 90%, it gives each kind of process's share of time in user code, in the kernel and waiting for a core, and with a ring read, an
append or a disk write in flight. Those shares overlap, and those of the busiest process follow in
parentheses. On `real-rate`, the fast slots' rack fails 0.25 s after the alert, and the phases are those of the fast slots. The daemons record these spans only if `RUNCTL_SPAN_TRACE_DIRECTORY` is set.
