# The shift console

**Problem.** The page must say in seconds whether data is safe, survive the loss of an API server, and need no build step.

| Decision | Rejected | Reason |
|---|---|---|
| Poll the ordinary API; each value knows its age | A pushed stream | A server that loses power closes no connection, so a stream needs the same timeout. Hidden tabs are not polled. |
| A status timeout aborts every request to that server | One timeout for all requests | A command may be slow, but must leave a dead server in 2.5 s. It is resent with the same request ID. |
| The URL lists forwarded loopback ports | The URL lists endpoints | A crafted link could have sent the token to another host. |
| Plots start from health reports that the API fetched anyway | A separate sampler | No added load on the controller. Samples are 1 to 2 s apart, so a short dip can be missed. |

The rejected options were not built.

## What screenshots and browser tests found

- At the `lab` size, the banner's cause was two lines of slot numbers, with the reason cut off. Long lists are now counts.
- A lost rack raised two alarms if it held an etcd member. The member stops voting at once, but its server counts as
  live for 2 s, and it votes again 1.2 to 2.3 s after the rack's other processes are back (two traces). That condition
  is now part of the rack's alarm, and such consequences get 10 s to heal after the rack returns.
- On an overloaded machine, writers needed about 1.5 s to replace a lost rack's replicas, which raised a second alarm.
  It now has the rack alarm's delay. A longer stall still raises it, as it should: in one `lab` dump the ring headroom
  fell to 2.1 s.

## Retried moves

The controller commits a move before the API stores its result, so a retry in between moved the slot again. A receipt
in each lease would have changed a record on the failover path. Instead, the first attempt stores the slots' epochs
under the request ID, and the controller moves only a slot that still has that epoch.
