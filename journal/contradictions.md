# Where the documents of 0.3.0 contradicted each other

A model that listed the documents' promises found 15 pairs of statements that could not both hold. The system keeps the stronger one wherever it can.

| Subject | The weaker statement | How it is settled |
|---|---|---|
| A rack's loss without a control plane | It can lose data at 85% load. | The stronger one: a slow writer has [proxies](bugs/slow-writers-without-control-plane.md). That is shown in simulation, and was not measured again on separate machines. |
| P5 with spare capacity | Failures in several racks can lose data. | P5 stays unconditional, and the loss is a known issue. [Endangered slots go first](endangered-slots.md), and [restarted writers resume by themselves](bugs/restarted-writers-wait-for-slots.md). |
| An alert gets every tick in the rings | The last tenth of the ring may be lost. | The stronger one stands, and [the oldest ticks are read first](bugs/late-alert-loses-ticks-in-the-ring.md). Ticks that expire before any read can begin are a known issue. |
| An alarm precedes full storage | A writer saved only dumps, with no alarm before. | The stronger one: [the alarm comes first, and a nodeset lists nodes with space](bugs/storage-fills-without-alarm.md). `docs/scale.md` now dates its trial. |
| `degraded` precedes a loss | It came up to 3 s after one. | The stronger one. [The benchmark asked too late](bugs/late-overload-warning.md). |
| Events survive a term | A deposed controller can lose `slots_moved`. | The stronger one: [the event is committed with the move](bugs/deposed-controller-loses-move-events.md). |
| Transitions need no controller | `resume` and `include` need one. | The stronger one for `resume`. `include` is no transition, and needs a controller because an excluded slot may have no writer. |
| Exit code 1 means that nothing changed | A failed `configure` or `reboot` changes something. | The stronger one: those [exit with 4](bugs/failure-reported-as-refusal.md). |
| `abandon` stops any command but a move | An alert, a rebalance and a restart cannot be recalled. | `is_abandoned` says whether the command has changed nothing. Only an alert cannot be abandoned, because it must wait for nothing. |
| The `alert` role may do nothing else | `/clock`, `/identity` and `/replica/*` accept any role. | A sender needs `/clock` for `issued_tick`. `/identity` returns only the caller's own token, and `/replica/*` refuses all but replicas. `docs/security.md` says so. |
| `slot_capacity` is never exceeded | A standby exceeds it to rescue ticks. | The exception stays, because [data would be lost without it](bugs/partitioned-server-exceeds-capacity.md). `docs/configuration.md` now names it. |
| A writer's memory | Three different figures. | No promise differed. The figure stands once, in `docs/architecture.md`. |
| The minimum ring | 0.4 s, or 0.5 s. | `apply` enforces 0.5 s, which both pages now say. |
| Every server must reach a front-end | It may be cabled to some only. | The system supports cabling, and the protocol's page names that case. |
| `large` fits on one machine | It does not. | [It does not](cpu-overload.md), and `docs/simulation.md` says so. |
