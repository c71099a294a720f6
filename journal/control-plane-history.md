# What a controller says about its own faults

A controller attributed its own faults to others, and recorded nothing of its outages. The tests are in
`tests/simulation/test_control_plane_history.py`.

| Row | Problem | Decision |
|---|---|---|
| 66, in part | An isolated controller raised `rack_down` for every rack, and took their servers for lost. | With most servers silent, across the racks, it raises only `controller_isolated`, and neither raises nor clears another alarm. |
| 67 | An outage left no trace. | The controller stores the time every second, and a gap of 4 s is an outage. API servers could record it, but three would each do so, and none after a blackout. Wall clocks can step, so the time is a tick. |
| 67 | An event was sent once, under the term's guard. | An outbox retries it without the guard. A process that is killed still loses what it holds. |
| 68 | chrony slews the monotonic clock too, so every front-end seemed to drift. | A front-end is wrong only if it disagrees with the other controllers too. A lone controller still cannot tell. |
| 93, in part | On `small`, a power cycle of a drained etcd server raised `store_members_missing` twice and `no_spare_capacity` once. | Only the control plane's return is silent so far. |

## Open, with the intended design

- **Chaos seed 88123.** One replay on `lab` at 52dfffc did not repeat the violation, because the schedule depends on timing. It did
  include three excluded slots again while a controller had 2% of a core. From reading the code, a controller that has not seen that
  commit takes the slots for excluded, so they stall while health is `at_risk`. This cause is plausible, not proven. `GetHealth`
  should carry the caller's schedule version, and a controller that is behind it should answer `degraded`.
- **Headroom (row 66).** `estimate_lag` gives the ring's depth for a slot without a report, and ages reports on the observer's clock,
  which stops in a stall. It should give null then, and when the controller's own measurement exceeds the reported age by 1 s. By
  reading, negative figures come from new writers that count what their predecessors saved; that is unknown until the fence answers.
- **Pending ticks (row 66).** Without a controller's answer, `CaptureSnapshot` takes a whole unsettled run for pending. It should use
  the final ticks in etcd, and give null for the rest. A separate `unknown_ticks` would mislead scripts that wait for 0 pending ticks.
- **Servers (row 66).** `get servers` needs the state `unknown` while the controller is cut off or has just stalled.
- **Row 92.** Each rack's alarm should store its consequences, and only the newest failure should take new or grown ones.
- **Row 94.** The console should identify an announcement by the alarm's `change_count`, which the API does not expose yet.
- **Supernova live time.** The commit of each second can also store intervals with their cause of dead time. Time without one is unknown.
