# When every disk is slow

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

No takeover that writes to these disks can keep to 5 s, so the scenario with the kill keeps the 10 s of P5. Two new scenarios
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
