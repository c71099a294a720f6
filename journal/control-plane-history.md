# What a controller says about its own faults

Release 52dfffc attributed a controller's own faults to others, gave figures that it could not know, and recorded nothing of its
outages. The rule is now that what is not known is shown as unknown. A server's slewed clock is in [cluster-clock.md](cluster-clock.md).

| Tests, in `tests/simulation` | On 52dfffc |
|---|---|
| `test_unknown_state.py` (row 66) | Healthy servers are `down` under starved, cut-off and restarted controllers. A blackout of 4 s shows a headroom of -29.8 s. Slots without a writer show 10 s. |
| `test_control_plane_history.py` (row 67) | No record of an outage of 45 s. An event vanishes with its term. An isolated controller raises `rack_down` and `slots_unfenced`. |
| `test_stalled_watch.py` (chaos seed 88123) | `healthy` while included slots save nothing. |

`tests/cluster/test_control_plane_reports.py` repeats starvation, isolation and a blackout with real processes.

## Silence

Silence is inconclusive while the controller is cut off, starved or stalled for over 1 s, and for 3 s after that or after its start.
One predicate, `Membership.is_silence_conclusive`, decides the state of servers, lost servers, probation and whether alarms change.

- The first version checked only for being cut off at that moment. When half of the servers had returned, the others had been silent
  for 45 s, and were lost at once.
- Most servers silent, in all racks but one, counts as cut off. A real power failure of that size is also shown as unknown, and its
  declared replicas do not move. The controller cannot tell the two apart.
- Alarms keep their state meanwhile. Dropping the conditions instead would record that a dead rack had recovered. So that this is never
  silent, lasting starvation has the notice `controller_starved`.

## Headroom and pending ticks

A report counts only if the controller's own measurement confirms its age to within 1 s. The negative figures came from new writers,
which count from the last commit until the fence answers, and whose next report still has that peak.

| Option | Verdict |
|---|---|
| Clamp the headroom at 0 | It still claims an overrun, and hides real ones, in which data waits in a writer's memory. |
| Unknown whenever a lease is retired | Every failover would lose its lowest headroom, and the peak after the fence would pass. |
| Bound the age by the previous confirmed report; without one, trust it only if all the slot's writers have reported | Chosen. |

The same verdict decides whether a log's unsaved ticks are `pending` or `unknown`. That was not enough on a real cluster: new writers
record the hole before the ring as lost, their reports then look normal, and the hole was `pending` until the fence. So a hole is also
unknown until all of the slot's writers have been heard or fenced. A disagreement of under 1 s revokes nothing. That was added after
status was null once in an overload on a busy machine, whose cause was not recorded.

Without a controller, the API reads the final ticks from etcd. `pending_ticks` is null if any range is unknown. A separate `unknown_ticks` would have kept 0.2.0's client working during an
outage, but would tell a script that waits for 0 pending ticks that everything is saved.

## Outages and events

The active controller stores the tick every second, and the commit that follows a gap of 4 s adds an event and a past alarm. API
servers could record it, but three would each do so, and none after a blackout. Wall clocks can step, so the time is a tick. The first
version took an adopted step of the detector time for an outage, so within a term the gap is measured on the monotonic clock. After a
store rollback the stored tick is ignored.

An event was committed once, under the term's guard. An outbox now retries it without the guard. A process that is killed still loses
the events that it holds. The failure of `test_flipped_byte_then_owner_death` on one core fits this: `copies_repaired` was logged and
never stored. Both ways of losing it, an ended term and an unknown outcome, now have a deterministic test.

## Chaos seed 88123

Health stayed `at_risk` while three slots were stalled for 6.2 s. A replay did not repeat that, because the schedule depends on timing,
but it did include three excluded slots again while a controller had 2% of a core. A controller that has not seen such a commit takes
the slots for excluded, and in 52dfffc the writers learned of it only from the controller. Stalling its watch of etcd reproduces the
symptom. That this is what happened in the seed remains an inference.

`GetHealth` now carries the API's schedule version, and the writers' reports already had theirs. A controller that has lacked a
version for 0.75 s is `degraded` (`controller_behind`), and lists the store again. Waiting in the request instead would delay every
status during a transition. Comparing in the API cannot tell for how long the controller has been behind.

Two trials of that seed ran on `lab` afterwards, on an overloaded machine. One with `--faults 10` had no violation and no loss. One
with `--faults 30` had 13 terms, and was stopped before its verdict.

At commit fa5aa5b, the whole trial of 100 faults passed on `lab`, at a load average of up to 54: nothing was lost, and the peak unsaved age was 2.45 s.
No slot was stalled for 3 s in it, so it does not confirm the inference either.

## Replaced tests

- `test_lost_servers.py` required that an isolated controller takes servers for lost after 4 s, which is the fault of row 66. It now
  requires that none is lost in 45 s or while they return, and that one which stays silent is lost 3 s later.
- `test_unknown_progress_is_pending` required that a whole run is `pending` without a controller. Two tests now require `unknown`,
  and only after the final tick.
- `test_settled_dump_is_pending_while_its_logs_are_rebuilt` keeps its assertion, but its controller now answers.
- `test_overload_health.py` skips a status whose headroom is null, unless it is `healthy` after a headroom below 6 s.
- The promise check accepts `unknown` wherever it accepted `pending` in an interim listing of gaps.
