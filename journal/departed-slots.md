# A slot that leaves a follower's share is read up to the tick of the `apply`

## Problem

When an `apply` removed a slot or moved it to another partition, each checkpoint guessed from past runs and partition names whether the
follower still had data there. Four expected failures showed where the guess failed: a live follower, a removed replica, a slot that had only
dumps, and a renamed partition. After a rename, a replica of the old version also got no transitions. Nothing recorded *when* a slot had left.

## Options

| Option | Result |
|---|---|
| A tick in each generation's record, and a generation in each checkpoint | Rejected on paper. Restores and recoveries renumber generations and can lose their records, and a read would need etcd to tell a removed slot from an unknown one. |
| Departures in the spec, by partition name | Rejected on paper. Nothing identifies a rename, which was one of the bugs. |
| Each slot's latest departure in the spec | **Chosen.** It is bounded by the slots, every API server has it in memory, and a recovery restores it with the spec. |
| Closed ranges in `unread` | Rejected on paper. A client would have to send empty lists and adopt a new end for a slot that has advanced, which existing HTTP followers do not do. After a lost reply, the server could not tell at which tick the client's range was closed. |
| Open ranges, and `end_ticks` beside them | **Chosen.** The end tick is a function of the spec, so a slot that returns simply has none. A client that ignores it reads too far for one checkpoint interval, as before. |
| A `not_requested` gap up to the end tick for every follower | Only for live followers, which get such gaps anyway. For saved data, the checkpoint drops the slot when the log ends before the position, no unsettled record requests the rest, and no look-back can reach it. |

The earlier objection to live reads of removed slots was that an API server cannot tell them from slots that it has yet to learn of. With the
record it can. Those reads need a controller, so they run in the background and delay the rings' data by at most 50 ms more.

`resolve_partition` is the one fallback from a vanished partition name to the declared one. `build_replica_specs` applies it, which also
corrected the required processes of a renamed partition and their control lock.

## A slot that joins and leaves while the follower is down

Such a slot was in no checkpoint, so nobody read it, and nothing said so. Two facts were missing: whose share it had left, and whether the
process had already seen that departure.

| Option | Result |
|---|---|
| `apply` adds joining slots to the checkpoints | Rejected on paper. It would conflict with every running replica, and does not know a follower's own selection. |
| The departure names its partition | Rejected on paper, because of renames again. |
| The departure names each process whose partition it left, and a checkpoint has the tick of the latest departure that it has seen | **Chosen.** A process's name is stable. `dropped_ticks` could not serve as the mark: a finished slot can end before its end tick. |

The first replica that sees a new departure takes those of its slots that no checkpoint has, with a compare on all checkpoints. They begin where
an added slot would. A departure during a step back of the clock can have an earlier tick than one already seen, so departures have [an order of their own](bugs/departure-after-clock-step.md).

## What remains

- Only the latest departure is kept. A follower that is down while a slot moves twice reads up to the second move: more records, never fewer.
  I had assumed that a slot which only a new *version* omits is always dropped at once. A test showed that an earlier move *into* the
  partition counts as a departure too, so a follower that is behind that tick still reads up to it. That is harmless.
- Release 0.3.1 recorded no departures. A slot that it removed is read to the end of its log, and one that it moved up to its last `apply`.

## Tests

`tests/unit/api/test_moved_slots.py`, and `test_followers_that_are_behind_get_a_removed_and_a_moved_slot_up_to_the_apply` on a real cluster.
