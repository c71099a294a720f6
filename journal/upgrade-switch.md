# Upgrading by one simultaneous switch

**Outcome: not released.** `runctl upgrade` works on `small`, with its rollback, but **loses data on `lab`**. It is commit 403b7b1a on the branch `upgrade`, with its
tests and its section of the manual. Paths below are of that commit.

**Problem.** A release with another daemon protocol needs a full stop. That took 9.8 s on five servers and 23 s on 25, against a ring of 10 s, and cannot be undone.
A burst gives a complete dump only if saving resumes within 5 s, the ring minus the look-back.

## The design

1. **Staging.** Each agent starts a child agent of the new release, which imports its daemons, reports its format versions and waits.
2. **Switch.** An API server commits `switching` to one etcd key, comparing the control record so that no dump has begun. Each agent watches that key, kills
   its daemons and activates the child. etcd, declared processes and front-ends keep running.
3. **Decision.** A new API server confirms when every slot saves again. After half of the ring, an old agent reverts instead. Both are compare-and-swaps of that key.
4. **Completion.** The old agent, which is still the service's main process, executes the new release, or kills the child and is the agent again. etcd's supervisors restart one at a time.

| Question | Option | Result |
|---|---|---|
| etcd | Restart it with the rest | Not built. A cold start waits for an absent member, so one failed server would block the switch and the reversion. |
| | Keep it running | Chosen. It is also the only channel that two releases need, and it makes the decision atomic. |
| Who reverts | The new release | Not built: it is the suspect. |
| | Each server by its own timer | Not built: the cluster could split between two protocols. |
| | Old agents, through etcd | Chosen. A server that reboots or was down reads the same key. |
| etcd's supervisors | Restart them across two protocols | By the code, each would wait 15 s for reports that it cannot get. |
| | Their listener answers any protocol version | Chosen. A member takes 1.5 to 3.5 s on a busy machine. |
| Restarted writers | Resume [without a controller](rejoin.md) | Impossible: the leases are in the memory of the storage nodes, which all restart. So every slot waits for an election and three new leases. |
| Formats | Compare at staging what each release reads and writes | Chosen. A release that writes a higher version before it is finalized is refused. |

## Measurements

`python -m tests.benchmarks.upgrade`, on a 32-core AMD EPYC that ran nothing else. The second wheel is the first with another version and protocol version. A run and the
example trigger were active. The pause is the longest time for which any slot saved no run data. Each `small` cluster had 8 cores.

| Cluster and option | Staging (s) | First lease (s) | Pause (s) | Result |
|---|---|---|---|---|
| `small`: upgrade, rollback, upgrade | 4.2, 3.7, 3.8 | 1.32, 1.37, 1.41 | 1.59, 1.73, 1.63 | No loss. Bursts 0.25 and 1.5 s into the switch, and an alert at its start, gave complete dumps. Least headroom 3.6 s. |
| `small`, without importing the API server and controller at staging | 3.2, 3.2, 3.3 | 1.56, 1.53, 1.69 | 1.80, 1.74, 1.94 | No loss. So the warm imports gain only 0.2 s with idle cores. |
| `small`, to a release whose writers exit | 3.8, 2.7, 3.2 | 6.39, 6.43, 6.43 | 6.83, 6.78, 6.77 | Reverted, with no loss from the run. A burst at 0.25 s **lost 1.3 s of its look-back**, and one at 3 s nothing. |
| `lab`, with a burst at 0.25 s, an alert at 0 s, and bursts at 1.5 and 3 s | 18.6, 16.1, 16.7, 15.5 | 2.05, 2.17, 1.99, 1.94 | **22.3, 24.7, 24.0, 19.9** | **All reverted.** The dumps lost 7.3, 4.6, 5.6 and 2.3 s per slot. |
| `two-cells`, on 8 cores | | | | No result within 120 s. The cause is unknown. |

The last two `lab` switches shared a run, which lost 5.8 s per slot, and **its audit found 10 violations**, whose text was not kept. The other cluster's audit did not end in time.
The trigger and the alert path were not the problem: on `lab`, every alert was accepted within 1.2 s of the switch or 0.15 s of its burst.

**The time follows the number of slots.** `small` with 300 slots, no dump and a ring of 60 s ran once, on 4 cores of a busy machine. The first slot saved after 1.9 s,
half of them after 7.8 s and the last after 14.8 s. The cell's controller, which reported that it was starved, granted their leases a few slots at a time.
That switch was **reverted after 30 s although every slot had saved**, so the confirmation fails under load too. It gives the controller only 1 s to list the slots, which may be the cause.

Faults in the switch, one trial each, on `small` with 4 cores of a busy machine:

| Fault | Waiting 3 s for absent servers | Waiting 0.25 s |
|---|---|---|
| A controller's server is down beforehand | Reverted, pause 5.2 s | Switched, 2.5 to 2.7 s |
| A rack loses power | Reverted, 10.9 s, **lost ticks** | Switched, 3.1 s |
| A controller's server reboots | Reverted, 5.1 s | Switched, 3.0 s |
| Three agents are killed | Switched, 2.9 s | Switched, 3.5 s |
| All servers reboot | Reverted, 9.1 s | Reverted, 8.4 s. A rebooted agent now waits for the decision before it stages, which is not measured. |

A new controller waits 3 s for absent servers, as after a blackout. That made every failed server cause a reversion, which waited 3 s again. It now waits 0.25 s in a switch.
Trigger decisions sent throughout a switch gave 121 complete records of 121.

## Wrong guesses

- **That imports and the election decide the time.** They do on `small`. On `lab` the first lease is only 0.7 s later, and the rest of the time comes after it.
- **That a reversion is a safe default.** It is a second switch. If the first is slow for any reason but the release, reverting discards its progress and repeats the cost on a longer backlog.
- **That `small` predicts `lab`.** The command was finished, and tested under faults, before it had once run at size. Killing all daemons of `lab` would have shown the problem without any code.

## What remains

1. Confirm on `lab`, with a long ring and no dump, that the 1,800 new leases take the time. The dump's load and 140 servers on 32 cores may add to it. Fix the missed confirmation.
2. Explain the audit's violations. A reverted switch on `small` with 300 slots also had 10, all `hidden`: 0.4 to 2 s of a slot "are recorded as ring_overrun, but the ring still held them".
   **They need no upgrade.** On the main branch, killing that cluster's writers, storage nodes, controllers and API servers twice, 5 s apart and with an alert between, gave one such violation in
   one trial. Either a writer skips readable ticks, or the audit counts ticks that a killed writer had read. The profile was `small` with `slot_count=300`, `slot_capacity=37`,
   `run_bytes_per_s=0.25e6` and `grid_s=0.1`, on four cores, with a dump of 5 s and save traces. The kills began 3 s into a run, and the audit ran 25 s after the second.
   In that recipe, [the audit was wrong](bugs/audit-blames-interrupted-append.md). The switches were not audited again.
3. Keep the leases through the switch. The old agents could hand each writer's record to its successor, as the nodeset does after a restart, or storage and writers could switch in two steps.
   Both need one more message that is stable between releases. If neither reaches 5 s, go rack by rack behind a cluster version.
4. Revert only if slots have stopped resuming, and refuse a cluster whose switch cannot fit its ring.
5. Run `two-cells`, and separate machines with full disks, whose storage nodes take longer to start.
6. A switch raises `slots_not_saving`, and a server that has missed it raises `cluster_key_rejected`, with a remedy that does not apply. The console shows no upgrade.
