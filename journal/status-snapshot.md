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

## The tail on `lab`

The roofline is one read of etcd and one HTTPS exchange in Python: medians of 3.5 ms and 5 ms. A `transitions` trial has
about 860 requests, so its p99 is the ninth slowest. Timing each request, each fetch and each garbage collection showed
four causes of a tail.

| Cause | Delay (ms) | Change |
|---|---|---|
| Every change of the control record invalidated the health report, so requests waited for the controller just when a transition kept it busiest, sometimes for two fetches in series. | 30 to 70, in most transitions | **Health:** only exclusions and muted sources invalidate it, and a request that finds it expired joins the fetch in progress. |
| The API server dialled every readout server's agent at once, 0.25 s after an alert. | 120 to 250, once | **Spread:** the calls for a recorded alert start over 0.25 s. Without an active controller, the last agent hears of it that much later. |
| A full collection in the benchmark's own process stopped all 50 clients. | 40 to 60, once | **Freeze:** the benchmark calls `gc.freeze`. This corrects the measurement, not the product. |
| etcd's reads are slow during the look-back, which saturates the shared disk. | 15 to 170, for 0.4 s | None here. Every row below already has etcd's `backend-batch-interval` of 2 s. |

Four alternating rounds of one trial each, in ms, with the timing code and without the audit. The host was contended in the
first three, badly so in the trials marked (*), so the differences between single changes are weak evidence.

| Changes | Client's p99 | p99 of the wait for the snapshot | Slowest request 0.2 to 0.4 s after the alert |
|---|---|---|---|
| None | 216, 91, 80, 60 | 116, 74, 70, 49 | 428, 126, 140, 179 |
| Freeze | 131, 157, 59, 80 | 107, 124, 49, 60 | 298, 160, 117, 145 |
| Health | 120, 64, 323 (*), 82 | 44, 22, 77, 42 | 190, 271, 604, 138 |
| Spread | 2,365 (*), 126, 85, 109 | 440, 108, 65, 84 | 2,019, 64, 157, 36 |
| **All three** | 70, 39, 28, 29 | 25, 13, 15, 14 | 111, 54, 37, 60 |

No change moves the client's p99 by itself, because the remaining causes still delay more than 1% of the requests. The
health change also cuts the controller's health reports from about 245 to 135 a trial.

Storage writes of 1 MiB instead of 8 MiB were meant to shorten the disk's queue ahead of etcd. They gave a p99 of 58, 70
and 60 ms against 85, 65 and 55, and slowed the alert from 0.14 s to 0.19 to 0.22 s, so they were dropped.

## Wrong guesses

- The tail was first blamed on etcd's reads, and a way to avoid them was sought. They were the smallest part: their p99
  is about 11 ms. So every request still waits for a linearizable read.
- Health was first refreshed every 0.1 s at any size. The controller visits every slot to answer, and the figures change
  only once per progress interval, so the cache now follows that interval.
- Outages were first noticed only by a request. The first `status` after a loss of quorum took 3.2 s, because the client
  tries the other API servers for a complete answer and they timed out in turn. Each server now also reads in the background.
