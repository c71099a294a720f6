# An undelivered dump notification is dropped after an `apply` and a restart of the API servers

**Open.** The webhook never learns of the dump. No data is lost.

**Found by** a model tester on the candidate for 0.4.0. [The manual](../../docs/monitoring.md) says that a dump's notification is repeated for up to a day.

## On a real cluster

The profile is `small`, with a webhook and `dump.duration_s: 3`.

1. The webhook answers with status 503. Send an alert, and wait until the webhook has refused `complete`.
2. Apply `dump.duration_s: 4`.
3. Inject `kill` on each API server in turn, 6 s apart.
4. The webhook answers with 200. Wait 15 s.

It got neither `started` nor `complete`, in 2 of 2 trials. Without the `apply`, 1 of 1 passed.

## Cause

A dump may be older than a webhook, so `_is_old` (`api_server/notifications/dump_notifier.py`) makes a server that starts skip every dump that ended before the latest `apply`. It does so even if that `apply`
changed no webhook. By reading, a restart also drops the dumps that are older than `MAX_DUMP_AGE_S` (1 h), or not among the latest `MAX_DUMP_COUNT` (10).

## Untried fix

Keep in the spec when each webhook was added, and compare the dump's end with that time. Load the dumps of the whole day that is promised.

## Test

`test_refused_notification_is_delivered_by_the_next_server_after_an_apply` in `tests/unit/api/test_dump_notifications.py`.
