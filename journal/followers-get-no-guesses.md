# A follower gets what is known, and is told what is not

In four cases a missing position or epoch was replaced by a plausible one.

## Lost checkpoints

After etcd and the run controllers' memory were both lost, a follower began anew without a word. Copying checkpoints to the agents would keep
them, but at up to 200 kB per replica and second. Instead, a recovery marks every declared process. A marked process whose first checkpoint finds
no other gets an `unknown` gap from tick 0 to its first position, and the latched alarm `checkpoint_lost/NAME` in the same transaction.

The recovery cannot raise the alarm itself, because it does not know which processes follow slots. For the same reason, a process that first
follows slots after a recovery gets the gap although it lost nothing. "Unknown" is still true.

The gap needs no record of its delivery: it is offered while the stored state is empty and the slot has not advanced. So `state` reflects it
once. The controllers' cache of checkpoints stays, because a kept state is better than a reported loss, and it covers the loss of etcd alone.

## Epochs without `min_epoch`

[No stateless reply](bugs/follower-epochs-decrease.md) can keep them from decreasing, so such a read now has epoch 0, as live reads do. In
`POST /follow`, that applies to each slot that `epochs` lacks. Refusing the request would have broken followers that ignore epochs. A client that
sends back the last epoch as before gets 0 on its first page and real epochs afterwards. The promise check now also has such a follower.

## A first position under a wrong clock

It was corrected only while it lay in the future. Now the elapsed wall time always decides, and a position only moves back, so a wrong wall
clock cannot skip data. The correction had also run before the handover, so a replica that took its slots from another one began at the
uncorrected position. It now runs afterwards.

A replica that started while the cluster clock was unconfirmed could still advance before its correction. Correcting by the unconfirmed clock
was rejected: one that lags would move the position back without bound, and one that is ahead again would not move it. Refusing the checkpoint
would not stop a follower that already runs. So the reply omits a slot at its first position while the unconfirmed clock or the wall clock
disputes that position. A live follower still gets it, because a trigger must not wait. It has a first position only if it ended before its second checkpoint.

## A restart between two clock steps

The record of a step back is now in the checkpoint, and follows its slot in a handover. The old test for "the step was undone" was that the clock
reached the old position too early. That fails if the follower is down for longer than the step. The new one compares how far the clock has
advanced with the elapsed time. A running follower measures that on the monotonic clock, because the wall clock may step with the detector's.

## The epoch that no traced save explained

The promise check [once saw](bugs/promise-check-loss-on-all-slots.md) epoch 13 on six fragments whose export had 9, when all writers were killed on
a saturated machine. The guess was a writer that died before it wrote its trace. That cannot be: the trace is written in the callback that records
the extent, before any reader can see it.

One acknowledged save was never traced, though. When both copies of an extent are unavailable, as late storage nodes appear to be, the writer saves
the ticks again from the ring, and `_handle_save` returned before the trace for such a batch. The writers then locate that copy, with the successor's
epoch, while the log keeps the first. The simulation reproduced it at the first attempt: the follower had epoch 13, the log 1, and the check
found no explanation. The follower's answer was within the promise, and the trace was wrong. It now has these saves. The original record was
not kept, so this is a cause that gives that symptom, and not proof about that trial.

With both copies paused, the follower sometimes waited over 3 s for ticks that had already been saved again elsewhere. It had caught up after 12 s.

## Tests

`tests/unit/api/test_follower_first_start.py` and `test_follower_epochs.py`, `tests/unit/sdk/test_clock_steps.py`,
`tests/simulation/test_follower_epochs.py`, and `tests/cluster/store/test_process_recovery.py`.
