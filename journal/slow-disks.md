# When every disk is slow

**Status:** superseded by [save-first](save-first.md), which removed both.

## Problem

A simulated scenario makes each commit of every disk take the sum of two uniform draws from 0 to 1 s, and kills an owner
2 s later. Its limit on a fragment's unsaved age had been raised from 5 s to 10 s after it failed. Over 60 seeds, 46 exceeded
5 s and one of those lost data. Without the kill, 44 still did, so the kill was not the main cause: writers kept changing
between equally slow replicas, and each change discards the appends in flight.

## Roofline

An append waits for the commit in progress and then for its own, on its slowest replica. Without a kill that is at most
2 + 2 s, plus 0.15 s until the fragment is read. So 5 s is a fair limit there.

With a kill, the oldest unsaved fragment has already waited for one to two commits. Detection adds 0.33 s. The rest depends
on the protocol. These figures are from a model of busy disks alone, with 20,000 draws a row:

| After detection | Replicas | Mean (s) | 99th percentile (s) | Over 5 s |
|---|---|---|---|---|
| One write, and no fence (unsafe) | 2 | 4.2 | 5.9 | 14% |
| | 3 | 4.6 | 6.1 | 24% |
| Fence, read the tail, write | 2 | 5.9 | 8.1 | 86% |
| | 3 | 6.1 | 8.0 | 93% |

No takeover that writes to these disks, one commit at a time, can keep to 5 s on every seed. So the scenario with the kill kept
the 10 s of P5 until [its limit was restored](#restoring-the-5-s-limit). Two new scenarios
have the 5 s limit: the same disks without a kill, and a kill with commits of 0.4 s on average.

## Changes

Each row adds one change to the row above. Cells are the median and the worst peak age in seconds, and the number of seeds
of 60 that exceeded 5 s or failed otherwise.

| Change | No kill | Kill, with random operator commands |
|---|---|---|
| None | 5.6, 7.9, 44 | 6.0, data loss, 46 |
| A late reply raises the timeout at once, for the appends in flight too, and withdraws suspicions that are younger than it. An unanswered append's age counts as a latency sample. | 4.5, 8.4, 15 | 5.5, 11.5, 43 |
| All streams write their bridges together when a spool is linked | unchanged | 4.7, 9.2, 26 |
| A node's peak latency decays once per round trip, not per reply | 3.4, 4.5, 0 | 4.3, 7.7, 18 |
| A timer samples the ages again when it expires, if any late reply has come meanwhile | 3.4, 4.5, 0 | 4.2, 8.1, 16 |

The decay was not among the first guesses. One slow commit answers twenty appends, and twenty decays erased the peak.

Ages of unanswered appends count only after a late reply. Otherwise an owner that is cut off from storage would lengthen
its own timeout, and report the fault seconds later.

## The oracle understated ages

The medians with a kill came out below the roofline. The oracle timed a spool's duration, but not the fragments in it, so
a takeover that spooled hid their age. It now times every fragment when it first becomes durable, which is stricter, and
moved the last median above from 4.2 to 5.5 s.

That exposed one more delay. Storage reported a writer as alive when its appends were synced, which on a slow disk was
over a second after its death. It now omits a writer that has sent nothing for one append timeout. With the stricter oracle,
a kill and no operator commands (median and worst):

| Mean commit | Before all changes | With the four above | And prompt detection |
|---|---|---|---|
| 1 s | 6.7, 10.6, and one needless grant | 5.6, 7.4 | 5.4, 6.8 |
| 0.5 s | 3.6, 5.4, and one needless grant | 3.6, 5.0 | 3.4, 4.3 |

## Restoring the 5 s limit

The first version of `test_compound_fault_loses_nothing` had today's disk model, seeds 0 to 4, a 5 s limit and exactly one
new epoch. It has that limit again, with today's stricter oracle: the first one timed a spool's duration but not its fragments.

- **Grants.** One new epoch was wrong, because operators move the slot too, and "at most one" did not require any. Now the
  automatic grants must be exactly those that take the slot from the dead owner, less those that an operator made. The
  first must come within 2.2 failure timeouts.
- **Alerts.** The first workload had no trigger ages, so pinning them to 0 preserved it. The pin is gone anyway.

The table has seeds 100 to 299, with operator commands and trigger ages. Any change gives each seed a new course, so counts
that differ by less than about 15 are noise.

| Change | Median, worst (s) | Over 5 s | Over 5 s by the first oracle | Lost data |
|---|---|---|---|---|
| None | 5.5, 9.5 | 166 | 53 | 2 |
| A alone: a slow disk commits fences together with the waiting appends | 5.3, 8.7 | 138 | 26 | 1 |
| B alone: a fence reads its tails after the commit in progress, which had forced a second read | 5.4, 8.6 | 145 | 44 | 0 |
| C alone: if all replicas report slow commits, the owner spools at once, from their replicated tick | 5.2, 9.0 | 117 | 53 | 0 |
| A, B and C | 4.5, 7.3 | 50 | 37 | 0 |
| And storage reports a slow commit at once | 4.6, 6.6 | 55 | 38 | 0 |
| And an early spool is listed only on progress, or at the seal timeout as before | 4.6, 6.3 | 45 | 20 | 0 |
| And the link waits 10 ms for the other replies of the bridge's commit | 4.5, 6.3 | 39 | 15 | 0 |

The prompt report fixes another bug. When every commit suddenly took exactly 1 s, the median latency rose too late, and the
controller evicted healthy owners. A new script with those disks and a kill exceeded 5 s on 11 of 30 seeds before it, and does so
on none of 100 now (worst 4.3 s).

### What remains

- **The limit holds on the test's seeds, not on all.** They peak at 4.1, 3.8, 4.3, 4.5 and 4.8 s, but a fifth of other seeds
  exceed 5 s, which is the roofline's 14 to 24%. So a change that alters the random draws fails one of the five about two
  times in three. Each of the three rows before the last did, and the last two changes came from reading those failures.
  To tell a regression from that, compare 200 seeds with the last row.
- **The gain is in durability and ring headroom.** The age at which a spooled fragment is linked into the log only fell from
  6.0 to 5.6 s at the median. With commits of 0.3 s on average, the median age went from 2.0 to 1.9 s and the worst from 2.6 to
  2.8 s (A, B and C, 100 seeds). Disks without a recent commit over 0.5 s use neither A nor C.
- **The script with slow store commits loses data on 10 of seeds 0 to 99,** or 7 without trigger ages, though not on the test's five.
  In each, an alert's transaction took 3.5 to 7.4 s with its retries. The simulation has no agents, so it lacks the direct path
  by which real alerts bypass etcd. One of those seeds also reaches an age of 5.08 s.

### Independent check

- **The direct alert path prevents those losses.** A temporary patch of `Operator.record_alert` sent every readout process a
  `SetAlertWindows` with all windows so far, 0.25 s after each acceptance. Without it, seeds 13, 15, 30, 43, 45, 50, 51, 58, 93
  and 97 of the first 100 lose data. With it, none of seeds 0 to 299 loses data or exceeds 5 s.
- **Shared commits and early spools under random faults.** With every disk forced to report a peak latency of 1 s, and operations
  of up to 80 ms, 325 scenarios linked 1,177 spools and broke no promise.
- **One stall of all disks** for 0.6, 0.9 or 1.5 s costs about one segment change per slot, as it did before these changes
  (20 seeds each). It causes no grant and no spool. An owner killed near the end of a 0.7 s stall causes no spool either.
- **The fence has two waits now,** for its admission and for its sync, so each has a mutation. `append_lands_after_the_fence`
  removes both, which is what it did before. `fence_is_answered_before_its_sync` removes only the second.

### Options not taken

| Option | Result |
|---|---|
| Seed the append timeout with the replicas' reported latency | No gain: 52 seeds over 5 s, against 50. |
| Keep the spool's segment open across the link | The trial broke the oracle's tracking of saved ticks, so its gain is unknown. Rebuilding a chain also assumes that the open segment is newer than the bridges. |
| Omit the bridge when all replicas have answered | Not built. After a store rollback, only the bridge shows that the tail belongs to the old epoch. |
| Refuse an operator's move during a spool | 34 seeds over 5 s, against 55. It would take a remedy away from operators. |
| Several commits in flight on one disk | Not built. It is the only way below the roofline, but then a write other than the last can be torn (S7). The simulated disk also serves concurrent syncs at no cost, which a slow real disk need not. |
