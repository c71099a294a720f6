# Followers without a control plane, and bursts in chaos

## Problem

In release 0.2.0 every batch of a follower began with a query to the controller, and only saved data could be followed. So the
lab's trigger was blind between runs, in a pause, and while the controllers were down. Its state was plain JSON, so the key 5
returned as "5". These tests fail on commit 52dfffc:

| Test | Failure there |
|---|---|
| `test_burst_and_saved_data_reach_followers_while_the_control_plane_is_paused` | No saved data arrives within 30 s. |
| `test_bursts_between_runs_and_in_a_pause_are_dumped` | No dump. |
| `test_state_returns_as_it_was_stored` | `{5: 1, "5": 2}` returns as `{"5": 2}`. |

## Where saved data is

The API server asks a slot's writers, which name each other, so it follows moves without a controller. A writer's answer never
proves that a tick has no data. So gap records and archived data still come from the controller, through the query that exports
use; it has no query that only followers send. A follower that keeps up sends it nothing.

The first version asked the controller only for ticks that the writers knew to be final. They learn that up to 5 s after a commit,
and nothing requested the commit any more. So the gap before a run came late, and once the log was trimmed, status showed a
follower that kept up as 11 s behind. Now an unrequested hole below the saved tick, or a reported loss, causes the query.

## Live reads and saves

One read of 1 MiB in flight per API server and front-end was assumed to be harmless. It was not. On virtual time, two front-ends
with links of 90 MB/s offered a dump of 120 MB/s, and one live follower read every raw stream. These are four seeds:

| | Saved, MB/s | Least ring headroom, s |
|---|---|---|
| No follower | 157 to 169 | 4.49 to 4.65 |
| Only the limit on reads | 135 to 150 | 4.12 to 4.25 |
| No raw read while the slot's writers are behind (chosen) | 155 to 167 | 4.44 to 4.64 |

Reduced streams are exempt, or a failure of storage would stop the trigger too. So their share of the link is a real cost.
Relayed raw reads, on saturated server links, still cost 2% of the rate and 0.2 s of headroom in two seeds. Backing off when a read is slow
was not built, because a busy CPU looks the same.

## State

The first version refused `defaultdict` and any container that is stored twice. Both worked in 0.2.0 for a careful program, and a
trigger that raises misses bursts, so both are now restored. Only what cannot be restored without running the program's code is
refused: a lambda as a default factory, or a named tuple. `pickle` would restore those, but runs code from etcd, and no other
language reads it.

## One burst with two IDs

Replicas see other slots, so their estimates of a burst's tick differ by about 20 ms, and any rounding to an ID has a boundary.
Two IDs are harmless while both alerts are timely: 45 bursts passed with a trigger whose IDs were always distinct. But a replica that
had been paused until the dump's end had left the ring started a second dump, with an `alert_late` gap.

| Option | Result |
|---|---|
| The trigger lists the dumps before it sends | Every alert would wait for etcd, or for a clock reading. Not built. |
| The server merges alerts by trigger time | Another experiment's late notice would no longer get its own window. Not built. |
| The request names `equivalent_ids`, which are read only if the look-back is already incomplete | Chosen. Without etcd the second dump still starts, which loses nothing. |

## Mistakes in the benchmark

- An outage of the control plane first waited up to 1.5 s for a run to be reopened, so it could begin after its burst.
- The fault of both replicas' servers was never allowed while they ran beside two of three etcd members, and the trial timed out
  waiting for a recovery. It now fails one of them. An earlier trial that timed out after a rolling restart left no log, so this is
  a cause that fits, not a proven one. The stalled etcd recovery below fits too.
- A burst that extended the previous dump was given that dump's first alert, and so a negative latency.

## Bursts

No finished trial is left out; one on `lab` was cancelled at a load of 200. The `lab` rows marked quiet had 32 cores to themselves. The others shared them, at the load given.

| Profile | Commit | Load | Bursts | Those with an incomplete dump | Slowest alert, s | Other failures |
|---|---|---|---|---|---|---|
| `small` | 0497d7c, 45 with distinct IDs | up to 161 | 105 | 1 | 4.86 | |
| `small` | 0375e56 to 34134eb | 56 to 241 | 255 | 4 | 24.4 | A negative headroom without a loss. One more trial ended without a result: etcd never regained its quorum. |
| `lab` | 0497d7c | quiet | 21 | **3** | 2.59, of the 17 that were recorded | |
| `lab` | 0497d7c | 150 | | | | No result: the starved controllers did not recover within 90 s. |
| `lab` | 4910141 | quiet | 24 | **8** | 2.05 | 44 moves that no fault of the last 10 s explains; memory growth of a controller, an etcd member and a replica |
| `lab`, seeds 901 to 903 | 62b3e09 | quiet | 24 | **1** | 2.48 | Memory growth in each trial. None of the 1,122 moves was unexplained. |
| `lab`, `--faults 0` | 99e6eda | 107 | 9 | 0 | 3.04 | 8 moves came over 10 s after their fault ended. |

- **The misses on `small`** came from three late alerts, each after all replicas' servers had failed. Twice the replacements were started
  within 1.8 s, and then needed over 3 s, at niceness 10 under a load of 145 and 241. Their imports take 0.5 s of CPU time. The third
  time, two controllers failed with those servers and the other was starved, so the first replacement came after 6.4 s. Its alert
  extended one dump over the next two bursts, which therefore count as misses too.
- **The misses on `lab` up to 4910141** had timely alerts, as far as those were recorded. A few slots lost ticks as `no_capacity` or `ring_overrun`,
  while faults in several racks overlapped with a disturbed controller or etcd. On virtual time, with nine racks as full as those of `lab`, a few rack
  failures left most owners at `slot_capacity` and the returned racks empty, because nothing moves back. A full standby refused its
  slot, which then waited for the control plane. With two racks failing at a time and a control outage of 6 s, four seeds had a peak unsaved age of 1.5 to
  4.8 s, and 0.7 to 1.2 s without the limit. With a prompt control plane it was at most 1.9 s. That fits the real losses, but does not prove their cause.
  Since 881f720 a full standby saves such a slot before it overruns. At 62b3e09, 244 faults caused no `no_capacity` or `ring_overrun` gap.
- **The miss at 62b3e09** (seed 901). Within 0.1 s, two API servers lost power, and rack r4 lost its inbound traffic and got slow
  disks for 12 s. The active controller had changed 3 s earlier, and changed again 6 s later. The alert took 0.13 s. Slot 23 alone lost 7.6 s of raw data,
  from the start of the look-back until one ring depth before the partition ended. Its standby was in r4, and no readout process logged
  another lease for it in the first 6 s. Its owner was not recorded. Failures in two racks exceed what standbys cover, but the control plane had
  no scheduled outage, so the slot should have resumed (P5). The gap's reason was `frontend_down`, although no front-end had a fault: a writer that
  is cut off cannot tell the difference. So `lost_ticks` was 0, and the burst, headroom and age checks failed. On virtual time, 44 runs with a dead
  or cut-off owner, mostly with a dead or cut-off standby or rack too, lost nothing; 16 of them had a controller restart.
- **That combination loses data repeatably on `lab`.** One quiet trial at the same source replaced the random schedule with it. Before each of
  6 bursts, r9-s2, surface-s1 and one more readout server lost power for 6 s, and one of r4, r5 and r6 lost its inbound traffic and got disks of
  0.55 MB/s for 12 s. All alerts came within 0.76 s, but **4 of the 6 dumps** lost data on 1 to 3 slots, as `ring_overrun` or `frontend_down`. Only the first was
  traced. Slot 267 had its owner in r4 and its standby on a dead server. It got a new standby 6.8 s after the faults and an auxiliary writer after 8.7 s,
  against about 2 s on virtual time, and a look-back has 5 s of headroom. The first move of a silent owner was logged after 7.5 s, although
  alarms were logged from 2.7 s on. So the controller changed leases late. Untested explanations: r4 holds an etcd member, and no lease is planned
  while etcd seems unreachable; or the controller lacked most writers' reports, which withholds auxiliary writers. The release was not measured with these faults.
  The cause was [the order of the controller's work](endangered-slots.md), and the reason is now [checked](frontend-down-evidence.md).
- **The memory growth at 62b3e09** exceeded the limit of 64 MiB in a controller (102 to 189 MB), a replica of the trigger (169 to 298 MB) and
  two etcd members (81 to 160 and 164 MB). Trials of 3 to 5 minutes cannot tell a leak from a peak that stays resident. It was not investigated.
- **The stalled etcd** had one member that was wiped and then lost power, and another whose log was corrupt. The first started from an
  old log, and the second exited at each attempt to start empty from the third. It is not fixed.

### By scenario

These are from `runctl bench chaos --profile lab --trigger examples/supernova_trigger.py --bursts 8`
([method](../docs/benchmarks.md)): three trials at commit 62b3e09, alone on a 32-core AMD EPYC virtual machine. Times count from the
burst's first tick. Random faults ran beside every scenario but the first.

| Scenario | Bursts | Alert accepted: median, worst | Target | First raw data saved, worst | Incomplete dumps |
|---|---|---|---|---|---|
| No fault | 6 | 0.15 s, 0.19 s | 0.5 s, 1 s | 0.45 s | 0 |
| Control plane outage | 5 | 0.20 s, 0.90 s | 3 s | 1.27 s | 0 |
| Two of three API servers lose power | 4 | 0.15 s, 1.61 s | 3 s | 1.76 s | **1** |
| Both replicas' servers lose power | 3 | 2.17 s, 2.48 s | 3 s | 2.68 s | 0 |
| Random faults only | 6 | 0.12 s, 0.61 s | 3 s | 0.33 s | 0 |

### With cell controllers

The machine was shared, and the code changed between trials.

| Profile, seeds | Peak load | Bursts | Incomplete | Slowest alert, s | Other failures |
|---|---|---|---|---|---|
| `small`, 1001, before the cells | 90 | 30 | 0 | 1.73 | |
| `small`, 2001 and 2003 to 2007 | 85 to 460 | 120 | 0 | 3.67 | |
| `small`, 2002 | 290 | 20 | **4** | 8.75 | |
| `small`, 2009 | 247 | 20 | **1** | 4.79 | |
| `small`, 2011 | 265 | 20 | 0 | 3.59 | **The audit** found an altered archive copy. |
| `small`, 2010 | about 230 | | | | No result: the simulator's supervisor injected nothing for 4.5 minutes, for an unknown reason. |
| `lab`, 901 | about 120 | 7 | 0 | | It was stopped during its audit. The dumps' states are from `get dumps`. |
| `lab`, 904 | about 230 | | | | No result: the controllers were starved. |

Three more were cancelled to free the machine.

- In seed 2002, both replicas' servers failed three times. Replacements were placed after 1.1 to 2.2 s, and then needed 5.3 to 7.4 s at niceness 10.
  The fourth burst extended one of those dumps. In seed 2009, the replacements of 9 s earlier had not caught up, and one lost power again.
- In seed 2011, that archiver's disk had been corrupted 8 s before the last fault. The wait for repairs looks only for missing copies,
  and the scrub logged this one as damaged only in the last seconds of the trial. Its repair was not observed.

### With the trigger at the daemons' priority

Commit 4cbc3eb0, `small`, 20 bursts per trial. Each trial had four cores of its own on a shared virtual machine. Every trial passed all checks and lost nothing.
The seeds give other schedules than above, because chaos has gained a fault.

| Seed | Faults | Incomplete dumps | Slowest alert, s | Least ring headroom, s |
|---|---|---|---|---|
| 2002 | 149 | 0 | 3.16 | 1.46 |
| 2009, with four busy loops on the same cores | 145 | 0 | 3.23 | 1.45 |
| 2021 | 137 | 0 | 3.35 | 0.98 |
| 2022 | 145 | 0 | 3.57 | 0.93 |
| 2023 | 153 | 0 | 3.80 | 0.52 |

## `rack-loss` with the trigger

Commit 31c2434, with the change for `equivalent_ids`. Nine trials each, alternating in threes with the same seeds, alone on 32 cores.
Peak unsaved age in seconds:

| Trigger | Fault after the look-back | Fault in the look-back |
|---|---|---|
| None | 0.241, 0.237, 0.244, 0.180, 0.193, 0.208 | 1.103, 1.150, 1.385 |
| On 600 slots | 0.390, 0.272, 0.228, 0.184, 0.220, 0.187 | 1.167, 1.450, 1.429 |

The medians differ by 13%, and the median of the nine ratios is 1.06, with a range of 0.90 to 1.62. So nine trials neither show nor
exclude the target of 10%. The median time to resume was 0.182 s without and 0.172 s with it. The cluster used 15.5 and 17.0 cores. With 600
slots on 14 servers and no run, the two replicas used 0.24 cores, the API servers 0.24 and the synthetic front-ends 0.28.

## Replaced tests

| Test | Change |
|---|---|
| `check_every_fragment_was_seen` | It compared the trigger's totals with the saved logs. A live trigger also counts unsaved ticks, so it now compares them, still exactly, with what the front-ends' ledgers generate between two checkpoints. |
| `check_dump_of_burst` | It allowed the look-back to be 0.2 s short, and now does not. |
| `test_state_that_cannot_be_restored_is_refused_before_the_next_batch` | `defaultdict(int)` and a shared list moved to the tests that require them to return. A lambda factory and a named tuple are refused instead. |

## Replicas that share a server

A lost replica goes beside the other if no further server is reachable, and nothing moved it afterwards. Now one replica moves if all are on one
server, and the placement allows another. The first version also moved one if all were in one rack. Widening a `placement` then restarted a replica,
which broke the test of the loss of the trigger's rack. Failures put all replicas in one rack only while no other rack is reachable, and they stay there. Evening out all counts was rejected: each return of a server would restart working
processes, and a required one's restart is an absence in the run's record. Slots' probation would protect against a flapping target, but only
readout servers have it. So a flapping server can cost one restart at each return, while the other replica keeps running.
