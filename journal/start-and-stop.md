# Starting and stopping a run on `lab`

## Problem

The targets are 0.2 s for the slowest start and 0.35 s for the slowest stop, in runs of 0.1 to 0.4 s back to back, and neither may grow over 100 runs.
At commit b34ce95f, three trials had slowest starts of 0.39 to 0.47 s and stops of 0.56 to 0.74 s. 0.3.1 had 0.20 to 0.23 s and 0.54 to 0.81 s, in turn with them.

**Ten runs now meet the stop's target on a quiet host, and miss the start's narrowly. Over 100 runs both still grow.**

## Result

Three trials of `runctl bench transitions`, at commit 68346c57, on a 32-core virtual machine. All passed the audit. In the first, the host was busy.
They did not alternate with 0.3.1, whose build failed on a wrong path to the constraints file. Its figures above are from another machine of the same type.

| Seconds | Target | Trials |
|---|---|---|
| Slowest start | 0.2 | **0.31, 0.23, 0.23** |
| Median start | | 0.23, 0.20, 0.18 |
| Slowest stop | 0.35 | **0.58**, 0.29, 0.23 |
| Median stop | | 0.30, 0.24, 0.19 |
| Status p99, with the dump | 0.1 | **1.13, 0.41, 0.15** |

One trial of `python -m runctl.sim.bench.control_load lab`, at commit 68346c57, had a median start of 0.26 s and a median stop of 0.37 s. The virtual CPUs waited for the host for 66 s in that trial and the one before it.

| Slowest of each ten runs | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 0.31 | 0.29 | 0.28 | 0.26 | 0.31 | 0.33 | 0.32 | 0.48 | 0.40 | 0.38 |
| Stop | 0.31 | 0.37 | 0.45 | 0.65 | 0.77 | 0.60 | 0.66 | 0.69 | 0.63 | 0.66 |
| Stop, before the second round below | 0.87 | 0.86 | 0.83 | 0.79 | 0.99 | 0.89 | 0.83 | 1.04 | 1.03 | 1.03 |

The stop levels off after 40 runs. The likely cause is the number of unsettled runs, which grows until a sweep keeps up, and each is a window in every report's and decision's work. That trial was not profiled.

## Why the start had become slower

A temporary hook recorded the arrival of every message in every process. On a cluster with 27 writers, one start caused about 890 `ShareWindows`, 130 `ShareLeases` and 440 `PeerReport`s, beside 54 messages from the API server
that the command needs. All three grow with the third lease or come from the lease backup:

- Each writer sent the proposal, and then the schedule, to every writer with which it shares a slot. With three leases per slot, those are 16 peers there and about 30 on `lab`.
- Each schedule version sent the writer's whole record to its five storage nodes, which spent about a third of their time in a series on it.
- Each standby woke its owners, and each wake made the owner report to all its peers, the dormant ones too.

The third lease does not take part in the confirmation itself. The commits were not bisected.

## Second round

Counts are from virtual time or from the hook. Only groups of changes were timed on `lab`.

| Change | Its own gain |
|---|---|
| A writer shares a schedule only with the writers of the slots that it confirms, and a proposal only after 0.75 s without an outcome | 33 `ShareWindows` per writer and start with 27 writers before, and 7.5 on `lab` after |
| The lease backup sends only the schedule, and only when the requests change | No `ShareLeases` or reply in a transition, instead of 5 each per writer and version |
| A writer reconciles only when the requests change | One reconciliation per start instead of two |
| API servers forward a schedule after 1 s instead of 0.25 s, and daemons report a higher version after 0.3 s | The 75 to 81 `MarksReport`s to the cell per transition, with 27 writers, are gone while it keeps up. |
| [Steady writers report less often](steady-reports.md) | 150 reports a second instead of 428 |
| While a stop waits, the cell runs only reports, leases and queries. A sweep's steps pass through the work queue. | Not timed alone |
| **The last two together** | Median start 0.44 to 0.28 s, and stop 1.08 to 0.35 s. These are single profiled trials. The first had a much busier host. |
| Trims are swept too, and a fence that has closed its holes is not repeated for newer ones | 0.35 commits and 0.63 decisions per slot and second in a simulated series, instead of 1.42 and 2.38 |
| During a start, the run controller tells the agents of it after the declared processes' stages | Its two broadcasts had delayed the first stage until 80 ms after the commit. |
| A command reads etcd in two rounds instead of five | Those five took 39 ms of a start. |
| While a stop waits, the cell measures a report's lag afterwards | That was about 60% of applying a report. |
| A wake needs no report if the peer gets each flush already, and promotes only that peer | 486 `PeerReport`s per start with 18 simulated writers, instead of 1,097 |
| Standbys are asked to confirm only once no confirmation has arrived for 0.1 s | No second round while owners are merely slow |

### No watermark

The design proposed one watermark per writer, judged outside the work queue. It is still not built. A stop's reply promises that readers see the data, so the reports' extents must be applied anyway,
and over half of a report's cost is the transport, which a watermark also pays. Its real gain would have been to skip the queued work and the lag's measurement, and the postponement gives both without a second message.

### Wrong guesses

- **That sweeps were paced.** Each archived file trims all slots at once, and each trim requested a commit directly. That and the repeated fences were three quarters of the commits.
- **That a proposal could wait for the cell controller's answer alone.** With a saturated cell, no answer came in time, so all writers shared it after all: 1,957 messages in a stop. A confirmation now ends the wait too.
- **That decoding the control record mattered.** With four unsettled runs, it takes 4 µs.

## First round

These timelines and rows come from temporary timestamps, with 50 clients polling status. Each row is one trial of 20 to 30 runs, and the machines differed by about 10%.

- **Confirmation.** Owners confirm first, confirmations accumulate, and later rounds name only the unconfirmed slots and go first to the agents that have a lease for one.
  The design asked for the slots that a writer *leads*. Naming the slots in the second round needs no such state, and lets a standby confirm before it has noticed its owner's silence.
  A writer asks 5 storage nodes instead of about 17. Its gain on `lab` was not measured alone.
- **Sweeps.** A stop had queued a decision, a fence and a commit for every slot: 2.2 ms each, and 3.6 ms since a slot has three leases. They are now paced, shared between runs, and paused while a stop waits.
- **Run controller.** It rebuilt every replica's settings for every ended run at every pass, which was 23% of its time. Agents now report a quick transition once instead of twice.
- **Fences.** Each answer rescanned all nodes of its fence, which was about a tenth of the cell controller's time in a series. This fix came after the table.
- **Relay.** Agents pass a stop to their writers at once, because the cell controller published it 60 to 110 ms after the run controller.

| State | Median start, stop | Slowest start, stop | Cell controller's cores |
|---|---|---|---|
| Confirmation, and sweeps of 32 slots per 0.125 s | 0.31, 0.57 | 0.50, 0.85 | 0.89 |
| Sweeps pause for a stop, and the run controller's fix | 0.26, 0.41 | 0.30, 0.53 | 0.90 |
| 24 slots per step, agents relay every version, one report per step | 0.31, 0.73 | 0.40, 1.02 | 0.87 |
| The archive's commits are swept too, only stops are relayed; three leases per slot | 0.31, 0.74 | 0.45, 1.16 | 0.89 |
| The same, 100 runs | 0.30, 0.70 | 0.49, 1.04 | |

Over those 100 runs, the slowest stop of each ten was 0.87, 0.86, 0.83, 0.79, 0.99, 0.89, 0.83, 1.04, 1.03 and 1.03 s, and the slowest start 0.33 to 0.49 s without a trend.

### Where the time went

Medians of the second row, in milliseconds from the request:

| Start | | Stop | |
|---|---|---|---|
| Token, request ID, control record, replicas and health are read | 35 | The agents have listed their alerts | 41 |
| Most agents have the proposal | 56 | Committed | 49 |
| Committed | 70 | The cell has seen it, and has sent it to its writers | 152 |
| The writers have confirmed | 178 | The cell has applied the last report | 324 |
| Three stages of declared processes have started | 243 | The run controller has decided | 364 |
| Reply | 255 | Reply | 406 |

### Wrong guesses of the first round

- **That settlement caused the commits.** With a slower sweep, the decisions did not get fewer. The archive planner also awaits every log, 1.5 s after each stop, and now came first.
- **That a slower sweep is harmless.** It leaves more runs unsettled, and each is a window in every schedule and a hole in every decision. The confirmation went from 108 to 168 ms
  between the second and the fourth row, although the third lease may explain part of that.
- **That a timer paces a sweep.** The steps of one run's 0.6 s cost more than the controller had left, so their backlog probably runs into the next stop. Releasing each step through the work queue,
  at the priority of periodic commits, would bound that backlog. The second round does that.

## Next

1. A sweep costs 2 to 4 ms per slot, and more with each unsettled run. Half of a decision is for a stream with nothing to decide, and slots with the same leases could share one.
2. A start still causes 27 `PeerReport`s per writer, in several rounds. The first says that the writer is idle, just before the pass that ends that.
3. The run controller needs about 30 ms for each stage of 100 replicas, and 8 ms for an agent's sync, which could overlap the stages.

[`large`](large-cluster.md#at-commit-68346c57) still starts no run on one machine.

## The forwarding delay is 0.25 s again

With 1 s, a follower's test waited in vain for the gap of a pause of 0.5 s. A standby that was cut off from the controllers had not heard of the pause, took the owner for slow, and saved those ticks.
No data was lost, but a pause must hold. `test_standby_that_is_cut_off_from_the_controllers_does_not_save_a_short_pause` fails with 1 s. The times on `lab` were measured with 1 s, and not repeated.
