# Who tells the crew of a supernova

Only alarms reached the webhook, and a dump is no alarm. So two real dumps paged nobody. The start and the outcome must arrive within
2 s, also while etcd and all controllers are down.

## The sender

| Option | Result |
|---|---|
| The run controller raises a latched alarm per dump | It reuses the delivery of alarms, but needs the control plane, and three polls before a raising. Not built. |
| The API server that acknowledges the alert | It needs nothing else, but nobody sends the outcome if that server fails during the 100 s. Not built. |
| Every API server derives the notifications from the control record and its own unrecorded alerts | Chosen. |

With three servers the crew would get each message three times. So they take turns 0.4 s apart, and skip what a small etcd record
lists as delivered. Without etcd they cannot coordinate, since API servers have no protocol among themselves. All of them then send,
which is the right failure for a page.

## The outcome without a control plane

A writer's extent proves that ticks are saved (F1), and followers already ask the writers for those. So `complete` needs no controller.
It also comes sooner, because it waits for no commit. A loss needs a fence (F5), so without a controller the message is `pending`.
A writer forgets the extents that its controller has committed. If the control plane fails in the middle of a dump, the writers may
therefore be unable to prove a dump that is complete, and it is `pending` until the control plane returns.

## Measured

`small` on four cores of a busy machine, three dumps each. Seconds until the first copy arrived, and the number of copies:

| | From the alert to `started` | From the window's end to `complete` | Copies |
|---|---|---|---|
| With the control plane | 0.16 to 0.22 | 0.11 to 0.13 | 1 |
| etcd and all controllers paused | 1.56 to 1.62 | 0.06 to 0.07 | 3 |

The 1.5 s are the time for which an API server waits for etcd before it acknowledges an alert by itself. Announcing earlier would page
the crew for a repeat of an old alert, which only etcd can recognize.

## Several webhooks

An alarm stores one count of delivered changes. A count per webhook would change every alarm record with each `apply`. Instead each
webhook's progress is in the controller's memory, and the record has the minimum. After a failover, a working webhook therefore gets
again what a broken one still lacks.

`min_severity` had a trap: an alarm that goes from `critical` to `warning` and then clears would never be cleared for a pager. The record
now keeps its peak severity.

## What failed

The first version looked up earlier deliveries only while the server knew etcd's leader. A server that has just started knows none, so
it announced the last dump again. A test of a restart found that.

A server skips dumps that ended over an hour ago, so that an upgrade pages nobody. That also hid a new dump whose window a wrong wall clock
had put into the past. A test failed on a busy machine because its server had no detector time yet. A dump that begins while a server
watches is now always announced.
