# Losses and wrong answers that 0.4.0 keeps

Each has a strict expected failure under `tests/unit/`. "Tried" means that the change was made and tested.

## Bugs

| Bug | Test | Attempt |
|---|---|---|
| An API server without etcd and controllers misses an `unmute`. | `api/test_alert_senders.py` | Tried: ignore alerts only for a confirmed mute. The test then passes, and `test_mute_holds_while_the_control_plane_is_down` fails, because the server has the same knowledge in both. It would have to ask the agents, in the path of every such alert. |
| A self-triggered source's outage is a gap only for its last `latency_s`. | `gateway/test_frame_parser.py` | Tried: seal silence only when the next frame arrives. The test then passes, and 12 of the 72 tests of that file and of `ring/` fail. A quiet source stays pending without a bound. Until that frame, an outage equals silence, so no rule with a bounded latency can serve it as a gap. Not tried: a later entry in the loss index, which needs a new message from front-ends. |
| A rollback that no daemon notices lets a request ID apply again. | `api/test_request_expiry.py` | Tried: `StoreGuard` syncs the highest position to a file after each command, and loads it at its start. With a fake controller that adopts the position, as the real one does, the repeat is no longer applied. Not merged: it adds a sync to every command on every API server, lets a hung disk block them, and makes that file a new cause of recoveries, which was not tested on clusters. This is the fix to complete. |
| A server of an earlier installation with lower counters starts no recovery. | `recovery/test_rollback_detector.py` | Tried: a remembered open run that the store lacks counts as a regression. The test then passes, but no cluster gains anything, because a controller fetches the servers' caches only after a recovery has begun. A registration has only counters, which equal those of a server that has been off. A fix needs a new message for each registration. |
| Without a front-end, a late wall clock lets a returning configuration win. | `api/test_restored_generations.py` | Tried: date such an `apply` one day ahead. The test then passes, but that only reverses the error: a configuration that really is later loses for a day. With a right clock, the same two specs are a store that has gone back, where the returning one must win. So no rule on the stored fields is right in both cases, and a fix needs the identity of an installation. |
| A renumbered run or dump keeps its old number in entries beyond the first 2,500, or 2 MiB. | `runs/test_history_moves.py` | The [move](renumbered-run-loses-its-tag.md) must fit in the recovery's transaction. Logbook entries go first. |

## A limit

**Off Linux, a client that stalls in both readings of the clock moves its trigger back** (`api/test_alert_acknowledgement.py`).
The client sees its own clock before and after a request, and the server's reading. A stall of 4 s just before it sends, and one just after the reply has
arrived, give the same three values if the two clocks' offsets differ by 4 s. The server's own delay is 0 in both, so reporting it would not help. Only the
kernel can tell them apart, and `TCP_INFO` is the only [such source](../alert-batches.md#the-clients-clock) in use. The client chooses the earlier trigger, which keeps the look-back.
