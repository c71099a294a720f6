# Saturated links and disks

## Problem

After a rack loss, [18 separate servers](routing-on-separate-machines.md) lost up to 251 slot-seconds at 85% of plain TCP. On `lab`,
`loaded-rack-loss` had 1.6 s of headroom against 0.2.0's 2.7 s, and `overload` saved 78% of its roofline. The causes were found by logging
each save with its writer, copyset, claim duration and window, and reading the history of the slot with the least headroom.

## Causes and decisions

| Observation | Cause | Decision |
|---|---|---|
| A writer saved 68 MB/s while its server stored 224 MB/s for others, and 69 while it stored 79. | Its own sending limits it: two copies of each byte. | One spare node is on the owner's server, and takes one copy while the link is saturated. |
| A slot was not read for 2 s, while its process saved later ticks of other slots. | A claim of over 0.6 s made the slot stalled, so it got only the rest of the window. Under load that happens to any slot. | A slot is stalled after 1.5 s. |
| One slot of a process got 2 s ahead of the others. | Only its front-end had a free connection whenever the window opened. | A read that waits for a connection keeps its part of the window, and a small read does not block a large one. |
| A run's appends could wait as long as a look-back lasted. | Nodes write the oldest ticks first. The writer then treats its slots as stalled and its nodes as slow. The simulation's loaded dump has no run, so it never showed this. | Run appends of under 1 MiB precede dump data that is not urgent. |
| Disks idled for a second in turn, while others had queues. | A node reported the wait of its most overtaken append, and idle nodes were probed every 2 s. All writers left a node as its queue emptied. | A node reports its drain time. Writers with a backlog probe with each report, average over 0.5 s, and leave at 1.25 times the best duration. |
| In an overload, 14% of the disks' writes were surplus copies. | Appends were resent from one saturated node to another. | They are resent only to nodes without a backlog. |
| A dead node was awaited for 1.1 s. | Its deadline was three reply intervals, which a queue makes long. | A busy node's disk counts for at most 0.1 s of an interval. |
| Disks with a queue wrote 30 of their 40 MB/s. | Probably the gap between two commits. | A commit takes half of the write limit, so two are in flight. |

The local copy has costs. The loss of a server now always takes a node from its slots' nodesets, so one more failure among the other four
leaves their gaps pending. A busy server's disk also fills sooner. The first copyset still avoids the owner's rack, so a light load is unchanged.

## Links: 18 separate servers

Dumps of 15 or 20 s at 85% without a control plane, on one set of machines, not audited. One server's rate could halve from one trial to the
next, so only large differences mean anything. The rate is that from 5 to 15 s after the alert.

| Variant | Least headroom, s | Saved, of plain TCP | Kept |
|---|---|---|---|
| Before | -0.7 | 86% | |
| The changes for disks | 2.3 | 101%, of a low measurement | Yes |
| Those, and writers avoid a node whose own server's writer is behind, by 0.5 s per second of its lag | -0.7 | 78% | No |
| The last, and later claims do not count against the window of older ticks | -2.5 | 77% | No |
| The changes for disks, and the reserved window | -1.0 | 88% | Yes |
| Those, and avoidance by 0.15 s per second | -0.45 | 83% | No |
| Those, and a window of 0.5 s instead | -1.0 | 92% | No |
| Those, and the local copy instead | 1.65 | 107% | Yes |
| The local copy, and a window of 0.5 s | 1.3 | 96% | No |
| The local copy, and stalled after 1.5 s | 2.2 | 104% | Yes |
| The last, and avoidance by 0.1 s per second | 2.7 | 105% | No |

**Wrong guess:** storage that yields to its server's writer. On virtual time, where a link's two directions share one rate, it raised the
headroom from 2.8 to 3.4 s. On the machines the writers did not speed up, and the total rate fell in two comparisons of three. It needed a
new message, so it was dropped. Exempting older ticks from the window gave each slot its own window, and claims grew from 0.3 to 0.9 s.

On virtual time, 18 servers at 75% and 85% kept over 4 s before these changes. So `test_overload.py` has a harder case: 100%, and three
servers at half of the median rate. Its headroom rose from 2.0 to 3.3 s, and its link traffic fell by a quarter.

Plain TCP still sends both copies over the network, so that the loads stay comparable. It is therefore no longer the roofline.
With one local copy a server's link carries three bytes for each saved one instead of five, which would allow up to 167%.

## Disks

The machine had a load average of 70 to 250 on 32 cores, so real trials could not separate the changes' gains. These are from virtual time: 40
writers and 8 disks of limited rate, one seed each unless there are two values.

| Case | Change | Without | With |
|---|---|---|---|
| 150% of the disks: share saved | No resends | 76% | 86% |
| | No resends, and no reads beyond the window for ticks that are about to expire | 86%; 435 slot-s lost | 85%; 729 lost. Not kept. |
| | All, with evenly sized fragments | | 95% |
| A rack loss at 82% of the survivors: headroom | All | 3.6 s | 4.0, 3.8 s |
| | No resends to busy nodes, two commits, and a least window of 0.5 MiB instead of 2 (1 was chosen) | 3.6 s | 3.8 s |

A queueing model with the real `choose_copyset`, 20 writers and 5 disks at 88% compared the signals, in four seeds:

| Signal | Headroom, s | Disks busy |
|---|---|---|
| The oldest write's wait, probed every 2 s | 2.8 to 3.8 | 86 to 94% |
| Probed every 0.25 s, with smaller commits and windows | 3.3 to 4.3 | 87 to 96% |
| That, and only the writes that would precede the prober's (not kept) | 3.3 to 4.1 | 88 to 95% |
| That, and a different threshold for each writer (not kept) | 3.6 to 4.3 | 94 to 96% |
| That, and the drain time | 3.9 to 4.3 | 92 to 97% |
| The drain time, shorter averaging and a lower threshold | 4.3 to 4.5 | 97 to 99% |

With 98 writers, disks that wrote in order of arrival left 1.4 to 1.9 s instead of 3.8 to 4.1 s, so the oldest ticks still go first.

## Targets

| Case | Target | Result |
|---|---|---|
| 18 servers at 85%, with the control plane | 2 s of headroom | 2.7 to 3.2 s in three trials. One had **5.2%** of duplicates. |
| The same without | 2 s | 2.6, 2.1, **1.7 and -0.8 s; the last lost 6.8 slot-seconds** |
| At 55% | 3.5 s, and within 1 s of the present after 15 s | 3.6 and 3.7 s; within 1.0 and 0.9 s |
| One slow server among 18 | A peak age of 2 s | 1.1 to **2.3 s**, [before these changes](../docs/scale.md#a-slow-server-among-18) |
| `slow-server` on `lab` | 2 s | 0.5 to 1.3 s, [before these changes](route-by-progress.md#real-clusters) |
| Both writers lost | 1 s | 0.56 to 0.64 s, [before these changes](leases-by-progress.md#auxiliary-writers) |
| `loaded-rack-loss` | 4 s | **2.4 s** twice on a starved machine, where 0.2.0 had 1.1 and -10.5 s |
| `overload` | 90% | **78 to 79%** on `small` on that machine; 63% before, and 60 and 69% for 0.2.0 |
| Repair in a loaded dump | Half of the idle disks' rate | 67 to 72% of the disks' rate in four trials, and **28 and 31%** on a starved machine, before these changes |
| Rows 84 to 91 | Ten passes in a row | Met: 84, 85, 86 and 89 on real clusters, 87, 88 and 90 on virtual time with ten seeds, and 91 as a unit test |

### What stands in the way

**A busy orphan on a slow server.** In the trial that lost data, a slot of 67 MB/s had only its standby, on server 13. That server
saved little else and stored little, and the median save was within 1 s of the present from 16 s on. These are MB/s from 8 to 30 s:

| Server | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Plain TCP, two minutes earlier | 131 | 146 | 134 | 134 | 130 | 130 | 167 | 143 | 82 | 176 | 125 | 233 | 136 | 173 | 162 |
| Saved by its writer | 137 | 144 | 160 | 207 | 153 | 192 | 159 | 141 | 101 | 171 | 70 | 99 | 144 | 170 | 138 |
| Stored by its node | 291 | 409 | 367 | 251 | 349 | 314 | 412 | 252 | 113 | 392 | 71 | 280 | 281 | 248 | 345 |

Only a second standby removes that limit. Listing the standby's own node too would raise it by up to a half. Neither has been built: both
add connections or reports to the steady state.

**Duplicates with a controller.** The trial with 5.2% had 1,129 epochs, against 129 without a controller. Nine tenths of its
duplicates were ranges that two writers began to read within 0.3 s of each other.

**`loaded-rack-loss` and `overload`** were measured only at a load average of 120 to 250. In both trials of the first, the starved controllers
then made the benchmark time out, so its headroom is from the save traces and there was no audit. Its load is 81% of the surviving disks, and the
roofline is about 4.7 s: the look-back's 5 s less one window. The first second's median headroom was already down to 3.6 to 4.0 s. In `overload` on `lab`, the
run takes 5% of the disks, so the roofline is 95%. On `small`, 12 writers with two nodes each cannot load 8 disks evenly.

**The warning in an overload is later.** `degraded` came 1.4 s before the first loss in one trial, and **0.1 and 3.0 s after it** in two. Before these
changes it came 1.3 and 2.6 s before. The likely cause is that a run's starved appends used to raise it, and now only the predicted headroom does. In
the worst trial the first save came only 0.4 s before the first loss. This has not been fixed.

## `noise` on an overloaded machine

One trial of 30 minutes on `small` **moved 30 healthy slots**. It lost nothing, passed the audit, and had 4.9% duplicates and a peak unsaved age of
2.5 s. Other jobs held the load average between 100 and 1,280 for most of it. Each of the first five moves came right after an injected stall of 2 s of
the owner, because its standby was saving and the owner was not. A starved owner may have needed over a second more to resume, which would reach the
eviction timeout. That is a guess: the trial must be repeated on an idle machine.
