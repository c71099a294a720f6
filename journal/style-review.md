# The code beside its style examples

## Problem

A comparison of release 0.1.0 with raft, dask, kopf, Patroni and controller-runtime found six gaps, and names that were
metaphors or had several meanings. This is their state at commit efd56ad. The counts come from searches of the whole tree
(`git grep`, the syntax tree, vulture and a duplicate finder). Only part of the source was read line by line, mostly in the controller, `etcd` and `sim/host`.

| Point | Release | Now | Closed |
|---|---|---|---|
| Layers, file size, repeated logic | The client imported the API server's package | `api` holds only schemas, and import-linter keeps `client` and `api_server` apart. Each import that the release's manual shows still resolves. The longest file has 377 lines. The 11 pairs of places with six identical lines, at most nine, were left. vulture's findings were handlers, hooks and fields. | Yes |
| One mechanism for many cases | 5 write paths, 7 takeover variants, 30 eviction rules, 5 records against a rollback | One append, one promotion and four eviction rules. Against a rollback there are still the marks, the controller's file, the daemons' run state caches and the storage nodes' epochs. | In part |
| Decisions apart from I/O | `slot_log.py` and `eviction.py` decided while waiting | `log/{commit,writer,copysets,fencing}`, `readout/capture` and `slots/{eviction,placement,nodesets,grants,standbys}` import neither asyncio nor a clock. | Yes |
| Visible dependencies | `ActiveContext` in 37 files | It is gone. The longest constructors take 9 arguments, down from 13. Four `on_*` callbacks are still assigned by the daemon that owns the object. | Yes |
| Timers | 238 constants outside `sim/` | 271, down from 286 before this review | No |
| Learning the design | No glossary or diagram | `docs/architecture.md` opens with its terms, and has one diagram each of a failover and an alert. | Yes |

## Constructors

| Was | Arguments | Is | Arguments |
|---|---|---|---|
| `RunReconciler` | 13 | `RunReconciler`, `RecordCloser` | 9, 4 |
| `QueryService` | 12 | `HealthQueries`, `ServerQueries`, `SlotQueries` | 9, 4, 5 |
| `CatalogueService` | 11 | `FileLookup`, `ReleaseService` | 4, 7 |

One object for the five usual collaborators would have shortened every list, but it would be `ActiveContext` again.

## Names

No two Python classes in `src/` share a name; 15 names were shared.

| Name | Its one meaning | The other is now |
|---|---|---|
| `Member` | A daemon as a controller sees it | `EtcdMember`. etcd's messages keep names such as `MemberReport`. |
| `Replica` | One process of a declared program, in the SDK | `StorageReplica` |
| `Role` | A token's permissions | `WriterRole` |
| `Window`, `Extent` | Requested ticks; saved ticks on one copyset | |

`Figures` is `Metrics`, `World` is `VirtualCluster`, and `Demand` is gone. `item` is on 28 lines instead of 182. The server state
`probation` and the file `witness.json` stay because they were released, and the heartbeat's `heard_term` because it is on the wire.

## Timers

The count is of module constants whose names end in `_S`, so it includes about a dozen rates. Constants with the same role
and value were merged: the scan of background work, a call that waits for a disk, and etcd's listing, retry and probe. Most of the
rest are one call's timeout. Merging those by value alone would lower the count and tie unrelated behaviour together.

## Size of the log's code

`log/`, `readout/` and `controller/{slots,storage,store}` were to be smaller than the release's 5,097 lines. They have
5,675, up from 5,416 before the work on speed and overload. `controller/{storage,store}` went from 1,430 to 1,380, where the aim was 200
fewer: repair takes the term's store instead of three parts of it, and the recovery owns both checks for an unrecorded epoch.

| Considered | Why it stays |
|---|---|
| Repair's request to commit reported extents | A retired lease commits them too, but with three racks a nodeset that loses one has no better replacement. |
| The cache of copy conditions | Without it, each health query assesses every affected log, during a failover. |
| The set of unchecked copysets | It lets health show a missing copy while the scan is deferred. |
| Choosing repair targets with `NodesetSelector` | Repair requires distinct power rows and a repeatable choice. A nodeset only prefers the first. |

## Guarantees

Two rows of "What exceeds the design" are limits of a mechanism, not of the hardware. No setting prevents either.

- A `run start` that is recorded just before the control plane fails could reach the writers through the agents, as an alert does.
- A controller that is starved of CPU but still sends heartbeats could be replaced when its queries time out.
