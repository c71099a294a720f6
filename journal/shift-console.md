# The shift console

**Problem.** The page must say in seconds whether data is safe, survive the loss of an API server, and need no build step.

| Decision | Rejected | Reason |
|---|---|---|
| Poll the ordinary API; each value knows its age | A pushed stream | A server that loses power closes no connection, so a stream needs the same timeout. |
| A status timeout aborts every request to that server | One timeout for all requests | A command may be slow, but must leave a dead server in 2.5 s. It is resent with the same request ID. |
| The URL lists forwarded loopback ports | The URL lists endpoints | A crafted link could have sent the token to another host. |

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

## A whole shift

**Problem.** A trial as a shift crew found that most remedies needed a terminal, and that some clicks did the wrong
thing. Fifteen of the tests in `tests/console` were run against release 53c6a88, and all failed there.

| Decision | Rejected | Reason |
|---|---|---|
| Preact, its signals, htm and uPlot, vendored: 97 kB | The release's own element diff | It matched children by index, so a new row changed the meaning of the button under the pointer. A signal also knows whether anything reads it, so a value is polled exactly while it is shown. |
| Classic script builds | Module builds | They import "preact" by name, which needs an inline import map. The content security policy forbids inline scripts. |
| The controller stores a sample every 5 s, with the minimum over all owners' reports | The release's samples in each API server | One failover read 9.9, 9.4 and 9.8 s on three pages. Now the event and the samples both read 9.43 s for a rack loss on `small`. The cost is one small etcd write per 5 s. A controller that fails during a failover still loses that figure. |
| Abandoning stores a refusal under the request ID | Aborting the request in the browser | A paused API server applies the request when it wakes. A pending start abandons itself when another run starts. |
| The trigger time is the detector time, advanced by `performance.now()` | The browser's wall clock | It can be wrong in either direction. If the monotonic clock stops during a suspension, the dump starts too early, never too late. |
| Pages continue from a row's key | Pages continue from its time | Events can share a microsecond, and a time in JSON is rounded while the key is truncated. |
| The API groups gaps that agree to the second | Merging overlapping gaps in the browser | That joined two faults 6 s apart, and needs a row per slot. |

Of the rejected options, only those of the release were built.

- **Holding a list.** Rows keep their positions while the pointer is over them or text is selected. The first version
  also held a list that had the keyboard focus. The focus returns there after a dialog, so a removed queue entry never
  disappeared.
- **Hidden tabs.** After 5.5 minutes in a hidden tab of Chromium 156, a 1 s `setInterval` fired once in 30 s. A timer
  that starts after a response is not throttled like that: a new alarm reached the title within 4 s. No worker is needed.
- **Size.** With generated state for 6,000 slots and 10,000 runs, on a loaded machine, the Runs page loaded in 0.5 and
  1.2 s, Slots in 1.0 and 1.1 s, and Uptime in 3.0 and 3.4 s. The longest task in the browser took 0.23 s. The API
  server needs 2.3 s for the gaps of 8 h, so long windows are polled less often. Above 1,500 slots the map shows servers
  only, and the overview never loads the slots.
- **Firefox.** Playwright 1.66 sends a BiDi command that Firefox ESR 153 lacks, so the test has its own small BiDi client.
- **Not in the console.** `export` writes HDF5 on the client, and `follow` streams bytes to a program. Building exports
  in an API server would load the process that also delivers alerts.
