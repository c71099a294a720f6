# Transitions of declared processes

## Problem

Hundreds of processes must go through each transition in data-flow order. The controller, an agent or a process may fail
at any point, and no hook may be skipped or called twice in one process.

## Decisions

- **The channel is an inherited socket that the monitor holds.** A socket of the agent, or polling the API, would make every
  process implement reconnection and deduplication. With the monitor, the protocol is a `read` loop in shell, and an agent's
  restart is invisible.
- **The controller sends target states, not commands.** The monitor derives the transitions, so a replay after a restart is the
  ordinary code path and needs no controller.
- **Stages are not stored.** The next stage is computed from the reported states. Storing it would cost an etcd
  transaction per stage, and a new controller would still have to ask the agents. A stage is recomputed when its last replica
  has answered, not at every report, which would be quadratic.
- **Any failed transition restarts the process.** After an error or a timeout its state is unknown, and a replay from `initial`
  is the only known way back.
- **Epochs are `term * 10^9 + counter`.** A stored counter would need tombstones for removed replicas and repair after a restore
  of etcd; the term already rises in both cases.
- **The epoch is inside the replica's API token**, so every endpoint refuses a stale copy without knowing about epochs.

The alternatives were not built.

## Measurements

`lab`: 264 followers in three stages, ten runs, on a shared 32-core machine with a load average of about 40. The followers run
at niceness 10, so other load delays them most.

| Interval | Least | Median | Worst |
|---|---|---|---|
| First to last `start` hook | 33 ms | 78 ms | 157 ms |
| `run start`, as the client sees it | 106 ms | 169 ms | 325 ms |
| `run stop`, until every slot is durable | 130 ms | 220 ms | 395 ms |

The aim was 150 ms for the start. The median misses it under this load; there is no measurement on an idle machine yet.

## The rolling restart

Draining each rack was rejected, because a drain copies all stored data away for a restart that takes a second. Instead the
slots move, and writers replace the restarted replicas as after any failure. The first trial lost no tick, but the audit
found a storage node that had missed a fence and then admitted an append of an older epoch after a newer one. An admitted
append now raises the slot's epoch.
