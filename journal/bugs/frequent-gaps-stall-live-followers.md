# With packet loss, a storage stall delays a live follower and then every API server

**Open.** No saved data is affected. But a follower that is a trigger sees nothing in time, and an API server that does not answer also delays alerts.

**Found by** a model tester on the candidate for 0.4.0. A failure of storage must not delay a live follower of `reduced`.

## On a real cluster

Two UDP front-ends have two `reduced` slots each, with `frame_ticks: 2048`, `latency_s: 0.4` and frames of 16 bytes. Their senders omit every 200th frame, which makes 600 gaps a second in all.
A required process iterates `follow_slots(None, "reduced", live=True)`.

1. Start a run, and wait 4 s.
2. Inject `pause` on all storage processes for 30 s.
3. For 65 s, every 0.5 s, request `/clock` and the follower's checkpoint.

35 s after storage had returned, the follower was still 30 s behind rings of 10 s, with 17,489 unread ranges. For 7.9 s no API server answered `/clock`. The bug showed in 3 of 3 trials, of which one used
exactly these steps and one ended when no API server answered. Without dropped frames, 1 of 1 passed. The same packet loss without a stall kept the lag under 2 s, on `raw`.

## Cause

This comes from reading, and was not profiled. `_resolve_ring_gaps` (`followers/live.py`) withholds each gap of a ring until the writers or storage confirm it, so each stays an unread range. Every request then
handles all of them without yielding:

- One ring read each (`_plan_reads` in `ring_reader.py`).
- One `subtract_ranges` over the slot's whole list each (`_list_expired_ranges`, `_select_blocks` in `background_reads.py`, and `_consume_blocks` in `sdk/slot_follower.py`).

At about 23,000 ranges the request would exceed 1 MiB, which the SDK does not handle. No trial reached that.

## Untried fix

Bound the ranges that one request sends and handles, and always include each slot's newest. Subtract sorted lists in one pass.

## Test

`test_work_of_a_live_request_does_not_grow_during_a_storage_stall` in `tests/simulation/test_packet_loss_clients.py`. A request costs no virtual time, so it counts ring reads and does not show the lag.
