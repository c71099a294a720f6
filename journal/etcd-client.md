# The etcd client

## Problem

A commit is on the critical path of every failover. A request to a frozen leader hangs for seconds and may still apply.
Resending every 20 ms solves that, but a store that is merely slow then gets 25 copies of a request that takes 0.5 s.
A resent commit also has to learn whether its first copy applied.

## Decision

**Probe, and resend only on a new route.** A request that is 40 ms late makes the client poll every member's status
each 15 ms. The request is sent again when the member or the Raft term changes, and otherwise after 1 s.

**A receipt key decides each commit once.** The caller's transaction is nested in one that compares a key which only
this client writes, and both branches store their outcome there. Two simpler options were rejected on paper. Comparing
the stored value with one's own reports "applied" to two clients that write the same bytes. A token written only on success
lets a delayed copy of a refused "create if absent" apply after the key has been deleted.

## Measurements

etcd 3.4.16, three members on loopback, mutual TLS, 400-byte values, one compare per put. The 32-core machine had a load
average of about 90, so the figures are pessimistic. They are from one session; the blind resend was not timed beside them.

| Case | Median | Worst |
|---|---|---|
| Commit of 1 key (40 trials) | 3.4 ms | 5.9 ms |
| 70 keys | 13 ms | 42 ms |
| 700 keys | 93 ms | 291 ms |
| Leader frozen, until the commit returns (20 trials) | 0.34 s | 0.48 s |
| Copies sent in that case | 3 | 4 |
| From that commit's return to its watch event | 47 ms | 93 ms |

The last row is etcd's: a watch that starts in the past is served by a loop that runs every 100 ms, and the watch moves
with the route. Keeping it on a follower would avoid this, but make the loss of that follower slower to notice. Not tried.

## Wrong guesses

- The plan was 16 MiB per request. etcd 3.4.16 has a flag for that, but its log decoder (`wal/decoder.go`) refuses an
  entry of 10 MiB, so no member could have restarted after one such write. The limit is 8 MiB, with a cold-start test.
- That test then hung on reading the data back. The gateway of 3.4.16 relays at most 4 MiB; 3.4.17 lifts that. Values
  are limited to 4 MB, pages shrink on that error, and a watch with such a batch ends so that its reader lists again.
  The first fix missed the watch, because the gateway writes its last error without a newline.
- A leader with a slow disk was expected to lose its leadership. With syncs delayed by 0.1 s it did not step down by itself. The
  supervisor now compares sync latencies and hands over; an API write then took 0.01 to 0.03 s instead of 0.13 to 0.38 s.

## Cost

The 250 ms election timeout is short for an overloaded machine. At a load average above 100, one test saw the store
unavailable for several seconds with no fault injected. The cause was not isolated.
