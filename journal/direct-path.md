# One direct path for alerts and transitions

## Problem

In 0.2.0 only the active controller told the writers of a start. If it failed or was starved just after etcd's commit,
`run start` succeeded and every slot lost data. Alerts already had a path without a controller, with two faults of its own:
an evicted idle writer confirmed alerts, and an alert that few agents held did not defer a stop.

## Decisions

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who delivers what a controller commits? | Every API server forwards each version that its watch shows, 0.25 s later, until each agent has replied. It does not matter which controller commits. | The controller calls an API server: it can die between the commit and the call. |
| Which commands wait for writers? | Those that open a window for a slot, found by comparing two control records. The slots and the version are stored with the result, so a retry waits too. | A list of commands, which the next new command would miss. |
| Who knows that an epoch is stale? | Storage. The writer names its epochs to its nodeset, and confirms a slot only if a copyset admits its epoch. | The API server, from the slots' records: it is cut off from etcd in exactly this case. A recent acknowledgement by a controller: a deposed one acknowledges too. |
| Which agents does a stop ask for unrecorded alerts? | All. After a majority, the rest get 0.25 s. An alert is acknowledged when one agent has it, so a majority of nine proved nothing. `start` and `configure` ask none. | Refusing a stop while an agent is silent. |

A daemon's marks can now be ahead of a healthy controller's mirror, which 0.2.0 would take for a rollback. So the controller
reads the control record again before it ends its term.

## A wiped store granted no leases

A daemon reported the generation with which it had started, which is 0 before the first `apply`. The recovery then saw no
spec to restore, and no lease is granted without one. Daemons now learn the generation from the controller, and a recovery
always leaves a spec.

## Tests

They ran on commit 52dfffc with the new simulation helpers, less the calls that do not exist there.

| Row | Test | On 52dfffc |
|---|---|---|
| 59 | `test_wiped_store.py` | The slots stay `unowned`; or generation 1 is used again after 3. |
| 60 | `test_window_that_no_controller_sees_is_captured` | 60 slot-seconds lost after a start or resume, and 20 after an include |
| 60 | `test_queued_run_is_captured_although_its_controller_fails_as_it_commits` | 12 slot-seconds lost |
| 60 | `test_start_that_no_writer_confirms_has_an_unknown_outcome` | The start succeeds. |
| 60 | `test_marks_from_the_direct_path_reveal_a_rollback_but_not_a_late_mirror` | The run is forgotten. |
| 64 | `test_evicted_idle_writer_confirms_no_alert` | The agent confirms its old slots. |
| | `test_alert_that_one_agent_holds_defers_a_stop` | The stop is not deferred. |

The simulation's oracle no longer excuses a start before an outage. Seeds 0 to 899 passed with the new faults.

## Limits

- A transition is not captured if etcd fails after committing it and before any API server or controller hears of it. No
  command has then succeeded. Closing this needs provisional windows that are sent before the commit, which
  [exist now](proposed-windows.md).
- A stop cannot wait for an alert whose agents are all unreachable. The dump is still complete.
- A writer that is evicted after it confirmed an alert that no other agent holds does not pass it on.
- The cost of the confirmation to `run start` was not measured.

## Replaced tests

None. Tests that named the old messages name the new ones.
