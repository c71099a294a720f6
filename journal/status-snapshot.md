# Serving status to many clients

## Problem

Fifty clients poll status, and its p99 should be under 50 ms. A script that runs `run start` and then `status` must see
the run, even if the two requests reach different API servers. Status must also answer when etcd or the controller does
not, and polling must not load the controller, whose loop detects failures.

## Options

1. **Serve the watch's mirror.** No request waits, but the mirror lags by an unknown time, and a server that is cut off
   would show an old state as current. Rejected without building it: it can give a wrong answer.
2. **One linearizable read of the control record, shared by the requests that arrived before it started.** A request waits
   for at most two reads, and etcd sees one at a time per API server. Health is cached for one progress interval, and the
   JSON is encoded once per change. Chosen.
3. **As 2, with up to four overlapping reads,** which should save up to one read of waiting.

`small` profile in a run; 50 clients on one API server, each polling every 0.2 s for 8 s; alternating trials on 32 cores
that other work kept at a load average of 53 to 86:

| | Median (ms) | p99 (ms) |
|---|---|---|
| One read at a time | 7.7, 18.0, 8.2 | 16.6, 60.1, 23.9 |
| Four overlapping reads | 11.5, 14.3, 9.6 | 2929, 2945, 45.3 |

Overlapping gained nothing. The two outliers equal two consecutive timeouts of 1.5 s; their cause was not established.
Three earlier trials of option 2 gave a p99 of 73, 43 and 42 ms, while an endpoint that does no I/O gave 13 ms.

On `lab`, at a load average of 87 to 144, p99 was 278, 195 and 510 ms. That misses the target, and it has to be measured on
an idle machine before it says anything about the design.

## Wrong guesses

- Health was first refreshed every 0.1 s at any size. The controller visits every slot to answer, and the figures change
  only once per progress interval, so the cache now follows that interval.
- Outages were first noticed only by a request. The first `status` after a loss of quorum took 3.2 s, because the client
  tries the other API servers for a complete answer and they timed out in turn. Each server now also reads in the background.
