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

## One transport

The client had come to use gRPC for transactions, probes and watches, and the JSON gateway for the rest. It also replaced a
private attribute of grpclib's streams, because grpclib interrupts a call by cancelling the caller's task (`two-core-slack.md`).

Every call now uses gRPC, and each grpclib operation runs in a task of its own. `promise-check.md` had rejected that task for
its extra event loop iterations, but their cost is below the variation between trials. grpclib does not limit the size of a
response, so the shrinking pages and the 4 MB limit on a value are gone. A test reads, lists and watches a value of 8 MiB.

Only transactions and probes share a connection. Any other call has one to itself, as it had over HTTP. One connection for all
was rejected on paper: a probe's timeout closes it, and a member answers no probe while it defragments.

Three alternating trials against one cluster: etcd 3.4.16, three members on loopback, 400-byte values, no compares, an
otherwise idle event loop, and a load average of 43 on 32 cores. All values are ms per operation; etcd's is for all members.

| Operation | Version | Median latency | Client CPU time | etcd CPU time |
|---|---|---|---|---|
| Commit of 1 key (500 per trial) | Before | 3.5, 4.5, 4.6 | 1.6, 1.8, 1.8 | 6.7, 8.7, 8.1 |
| | After | 4.3, 3.9, 3.5 | 1.9, 1.7, 1.7 | 9.7, 8.0, 7.7 |
| Commit of 300 keys (40) | Before | 10.1, 8.4, 10.5 | 3.6, 2.9, 3.6 | 30, 25, 24 |
| | After | 9.2, 10.4, 8.0 | 3.5, 3.4, 3.1 | 28, 26, 23 |
| Listing of 3,000 keys (20) | Before | 91, 81, 98 | 15, 16, 16 | 137, 111, 110 |
| | After | 34, 48, 33 | 25, 26, 23 | 31, 28, 24 |

Commits already used gRPC, so their rows show the task alone. A listing costs the client half as much CPU time again, probably
because each message is converted in Python. That was not profiled.

Two requests of the member supervisor stay on plain HTTP:

- **`/members`**, which a cold start reads before there is a quorum. With one member of three restarted, gRPC's `MemberList`
  timed out after 2 s on the client port, and the peer port closed its connection. `/members` returned all three members.
- **`/version`**, which also answered in that state. gRPC's `Status` has the member's version, and not the cluster's.
