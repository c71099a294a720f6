# One position in the history of commands

**Problem.** Five wrong answers after a rollback of etcd had two causes. A rollback was noticed only if one of six counters fell, and whatever a recovery could not
write back counted as never having happened.

| Symptom | How it was known |
|---|---|
| After a rollback to before an `unmute`, no recovery ran, and the source's next alert started no dump. Queued runs vanished. | An independent model tester, on a real cluster |
| With restarted controllers, a repeated request ID applied its command again, and unacknowledged `data_lost` alarms vanished. | Expected failures |
| `status` showed a stopped run as running. | [From reading](bugs/reads-answer-from-older-store.md) |
| A result that was stored under a late wall clock was pruned first. | [From reading](evidence-review-recovery.md) |

**Rule.** Every command advances one position, and whatever precedes a lost position is unknown.

## Noticing a rollback

Daemons already remembered the control record by its version. Raising that with every change brought back mutes and queues, in one line, but failed two tests. A start from the initial state sent each writer
4 schedules instead of 1, against its work budget, and a configure waited for a disk's sync. So the version rises with what decides capture: the schedule, mutes, queues, and deferred stops, pauses and exclusions.

Every command, such as `undrain` or `configure`, also writes `history_head`. The position is the count of recoveries and that key's revision.

| Option | Result |
|---|---|
| Let every command write the control record | Rejected: a note would conflict with an alert's transaction. |
| A counter in its own key | Rejected: it needs a compare, so all commands would conflict. |
| The revision of a key that is written without a compare | Chosen. Revisions repeat after a rollback, hence the count of recoveries. |

The count was first only in the second key, `history_horizon`. A mirror applies a listing key by key, so it could pair a new count with the revision of the lost history,
and cause a second recovery. So the head holds the count too, and its writers compare the horizon.

## Request IDs

Once every copy of a result is lost, only the client can tell a repeat from a new command. It appends the position that it read before the first attempt.

| Option | Result |
|---|---|
| Keep results on the controllers' disks | Rejected: those often go back together with etcd's, and pruning remains. |
| The age of the request | Rejected: a printed ID would need a wall clock. |
| Send a cached position, at first `0.0`, and read a new one only after a refusal | Designed first, because it costs no request. It is wrong: if the first attempt meets a frozen server, the second is refused as expired, and the client cannot know that the first would have been too. After one recovery, every such failover would end as unknown. |
| Read the position before each command | Chosen. `/identity` answers from the mirror, so it costs one round trip and no read of etcd. |

A first attempt that is refused as expired has certainly not been applied, so the client reads the position again. Without that, a command that merely coincided with a recovery would end as unknown.

Pruning moves the horizon to the highest revision that it deletes. That protects only IDs with a position, so the index's time also never decreases. Pruning by revision instead was rejected:
a restore writes old results at new revisions, and they would displace the recent ones.

## Alarms

After a recovery, the run controller raises `data_lost` for each settled run or dump with a loss that was written after the older store's revision. Selecting by ticks was rejected: a dump does not
advance the control record's `last_tick`, so long-acknowledged losses would have returned.

The plan was to delete the controllers' cache of latched alarms. It stays, because it also has refused alerts and process failures, which nothing can derive again.

## Status

Status must answer without a controller, so it could not simply be verified. Showing `unknown` whenever the store is unverified was rejected, because a rack that takes etcd's leader and
the controller with it would blank the run state. An API server asks the controller for up to 0.75 s. Failing that, it shows the record only if its last verification passed and its own mirror has seen no higher version.

That was not enough for a server that was cut off during a stop, and then reached an older store but no controller: it showed the run as running. The agents have the stop's version, so the server now asks
them once after each loss of contact, while it waits for the controller. It needs a majority, because its own agent was cut off with it. A server that reaches no store still shows its last record, with the outage.

A model tester then killed all controllers, added a note, and rolled etcd back. No controller had passed the position to the agents, so no recovery ran, and the note's ID was applied again.
An API server now sends the highest position that it has mirrored with each verification. If every API server restarts too, such a rollback is still not noticed.

**Limits.** A script that repeats its own bare ID gets a new position each time. A recovery notices a lost configure, lock, tag, note or acknowledgement, but cannot write it back.

**Tests.** `tests/unit/api/test_request_expiry.py`, `tests/unit/api/test_reads_after_rollback.py`, `tests/simulation/test_rollback_detection.py`,
`tests/simulation/test_rollback_results.py` and `tests/cluster/store/test_forgotten_commands.py`.
