# A webhook is told that an incomplete dump is complete

**Open. It gives a wrong answer**, and no later notification corrects it. `describe dump` is right.

**Found by** a model tester on the candidate for 0.4.0.

## On a real cluster

One UDP front-end has two slots, and its sender omits every 200th frame. There is a webhook, and `dump.duration_s` is 8.

1. Start a run, wait 12 s, and send an alert.
2. After 7 s, inject `pause` on all controllers for 3 s, which spans the dump's end. Wait 18 s.

The webhook got `started`, and then `complete` with `lost_ticks` 0. `describe dump` said `incomplete`, with 8,125,000 lost ticks. That was so in 2 of 2 trials. Without the pause, 2 of 2 said `incomplete`.

## Cause

`_count_unsaved_ticks` (`api_server/notifications/outcomes.py`) counts a writer's extents as saved data. But above one gap a second, [gaps are stored with the data](../frequent-gaps.md)
(`readout/core/gap_budget.py`), so extents cover them too. `read_outcome` asks the controller only while ticks are unsaved. No fault is therefore needed if its first poll follows the last save.

## Untried fix

Let a `LogTail` say which of its extents have stored gaps, and count those as undecided until the controller answers.

## Test

`test_dump_with_stored_gaps_is_not_announced_as_complete` in `tests/simulation/test_packet_loss_clients.py`. It polls after the last save, with working controllers.
