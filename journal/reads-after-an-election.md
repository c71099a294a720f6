# Reads after an etcd election

## Problem

One case of the fault matrix lost data in two of three passes: an inbound partition of the active controller's rack,
just after an alert. The two healthy standbys replaced each other every 1.6 s, four terms in a row. Each new term
restarted the lag timer, so the rack's slots moved after 7.4 s and part of the look-back was overwritten.

The first guess was a fault in the election rules, made worse by machine load, because the case passed once after an
unrelated change. Eight more injections showed the duel only when the rack also held the etcd leader: 2 of 3, against
0 of 5. Every term's commit succeeded, so etcd had a quorum. What failed was the winner's probe, a linearizable read, and
a controller whose probe fails resigns.

## Measurement

The leader's server of a `small` cluster (etcd 3.4.16) was paused or partitioned 16 times while one client read and
committed every 20 ms. The load average was about 130 on 32 cores.

| | Failovers with a read slower than 4 s | Slowest read | Slowest commit |
|---|---|---|---|
| Plain reads | 10 of 16 | 7.95 s | 3.72 s; otherwise at most 1.25 s |
| Late reads resent through the raft log | 0 of 16 | 1.44 s | 1.24 s |

The typical stall, 5.3 s, is close to etcd's internal request timeout of 5 s plus two election timeouts. The likely
cause is a ReadIndex request that is dropped during the election, behind which all of that member's reads wait. That
was inferred from the timing and was not confirmed in etcd's source.

## Options

- Probe with a write. That stops the duel, but every other read of the API and the controller still stalls.
- Resend only a late read, soon after an election, inside a transaction that etcd treats as a write. It then goes
  through the raft log and needs no ReadIndex. This variant was built and is the one measured above.
- Chosen: send every read through the raft log. It has the same effect with no timers and no race between two requests,
  and costs each read a sync on a quorum.
