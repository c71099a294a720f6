# Returning to the last good version, dump events, and limits

This replaces 'Rollouts' and the cgroups of `run-types-and-rollouts.md`.

## Rollouts

Release 0.2.0 stored nothing about a rollout: the old version existed only in the records of replicas that were not replaced yet. So a
single replica lost it with the first step, scaling could remove it, and the last step was never judged. One key per process now has
the good version and the failed one. The planner has no notion of a halt any more; it is given another version to converge on.
The cooldown of 60 s went too.

A follower needed three more rules, each from a way in which a hung one passes for ready:

- Its lag takes 5 s to reach the limit, which can be longer than `min_ready_s`. It must keep up for twice the limit.
- Between runs it has no lag at all. Holding the rollout until a run starts would break updates between runs, so the rollout goes on, and
  the old version stays the good one until the new one has processed data.
- `ready_timeout_s` must suit slow programs, and 300 s is too long for the only trigger to be blind. A running follower whose lag has not
  fallen for 20 s fails earlier.

A review found a version that never ran and so never failed: one whose `resources` fit on no server. The old replicas stayed, no alarm came,
and added replicas had no server. It now fails after `ready_timeout_s` too.

## Dump events

| Option | Result |
|---|---|
| More requests on descriptor 3 | A program of 0.2.0 may answer an unknown transition with an error, and be restarted in a dump. A slow hook would delay the event. |
| A signal | It kills a process that does not handle it. |
| A file | It needs polling, and fails on a full or slow disk. |
| A second socket | Chosen. |

An agent has no detector clock, so it converts the stop tick to its monotonic clock, and the monitor keeps that deadline.

The first version failed without the control plane in two ways that its test missed. The API servers delivered alerts only to agents with
slots, so a pulser at the surface was told nothing. They now also send them to every server that a process's placement allows, without waiting
for those. And a restarted agent forgot the dump, so a pulser that restarted next would have resumed. It now adopts the dump from its monitors.

## Limits

With a cgroup per replica, niceness no longer ranks a replica below the daemons, and systemd 258 cannot start a unit whose cgroup has
controllers enabled for its children (systemd pull request 41304). Two repairs were considered and not built. One parent cgroup with a low
weight fixes the first fault only. A second, permanent unit fixes both, but moving a process between units needs write access to their slice,
which systemd does not delegate. The cgroup path had never run against a kernel, and the monitor's sampler enforces the same limits and
is tested, so the cgroups were removed. The cost is an overshoot of 0.1 s of allocation.

## Tests, and how they failed on 0.2.0

| Row | Test in `tests/cluster/processes` | On 0.2.0 |
|---|---|---|
| 75 | `test_rollouts.py`: the only replica; a follower that hangs | No alarm in 30 s; `healthy` |
| 76 | `test_rollouts.py`: scaling; never ready; fits on no server | The broken replica stayed; the other two use a timeout that it does not have |
| 82 | `test_dump_events.py` | The reader of descriptor 4 never runs |
| 83 | `test_safe_changes.py`: limits across an agent's restart | Cannot be shown: it needs systemd 258 with a delegated cgroup. |

## Replaced tests

Two tests waited for a broken replica to restart four or five times, and one expected it to stay in `backoff`. It now returns to the good
version after one failure. They wait for the alarm and the return, and require that no other replica was restarted.

`test_the_record_has_each_absence_and_each_generation` declared a `trigger` over the profile's placeholder of that name, and killed it
0.2 s later. That is a failed rollout now, so the placeholder returned with a new restart count. Its fixture removes the profile's
processes first; the test's body and limits are unchanged.
