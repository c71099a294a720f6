# Routing by progress on 18 separate servers

`docs/scale.md` has the method and the current figures. This entry has the tuning and the failures. The machines' network is a set of
software tunnels, and their speeds change from minute to minute. So a difference of under a second of headroom in one trial means little.

## The first version was worse than its simulation

With nodesets of three, a rack loss at 55% of plain TCP left every writer 4 to 7 s behind for 30 s. The cluster saved 61% of what
plain TCP carried, while 0.2.0 saved up to 89% in a trial that lost 37 slot-seconds. Nodes stored between 68 and 282 MB/s: with one node
of three dead, many writers had no choice. The controller also replaced nodesets for slowness, 694 epochs in 30 s.

## Changes, each by itself

Dumps of 20 s with a rack loss, not audited. Each row adds its change to the last one that was kept.

| Change | Load | Least headroom, s | Saved, of plain TCP | Kept |
|---|---|---|---|---|
| Nodesets of five, and no change of nodeset for slowness | 80% | 1.5 | 85% | Yes |
| A window of 0.7 s instead of 0.3 s | 80% | 0.2 | 83% | No |
| A copyset is left at 1.3 times the best duration plus 0.05 s, not 1.5 times plus 0.1 s | 80% | 1.9 | 87% | Only for the next three rows |
| The window starts at 0.3 s of the process's own rate | 80% | -0.7, with a loss | 83% | Yes. The first second saved 0.87 GB instead of 0.58. |
| BBR instead of Reno | 80% | 2.4 | 81% | No |
| One owner's standbys on distinct processes, instead of few | 80% | 2.8 | 87% | Yes |
| All that was kept, on other machines | 85% | -0.1, 1.1, -1.1 | 77 to 83% | |
| BBR instead of Reno | 85% | 1.9, -1.8, 1.9 | 80 to 88% | No |
| A help delay of 0.25 s instead of 0.5 s | 85% | 2.4, 2.2, 2.3 | 82 to 87% | Yes |

- **The help delay** is also the margin by which a helper must be ahead. Load spreads from server to server, and each step needs that
  margin, so the slowest server lags by several of them. It was the only change whose three trials all beat all three without it.
- **BBR** was better than Reno in three pairs of four, and lost data in the other. That is too little to outweigh
  [its CPU time](throughput.md) on fast links.
- **Wrong guess:** the jitter allowance was thought to grow under load, and so to freeze the copysets. A line per second from each writer
  showed it at its minimum. It did that only with lossy racks, on virtual time: ignoring it in the choice of a copyset lowered the mean
  peak age of six seeds from 3.8 to 3.3 s. Remembering a slow node for longer gained nothing more.
- Slow owners lost slots to their helpers, one to four per trial, until an eviction also required that the helper has no backlog.

Dumps of 20 s were too short to judge by: they met the target at 85%, and dumps of 60 s on a later set of machines did not.

## What stands in the way of 85%

The rates of each server, in MB/s, in the trial at 85% that lost 251 slot-seconds. Plain TCP carried 1,894 MB/s, and the cluster saved
1,280 to 1,450.

| Server | 1-1 | 1-2 | 1-3 | 2-1 | 2-2 | 2-3 | 3-1 | 3-2 | 3-3 | 5-1 | 5-2 | 5-3 | 6-1 | 6-2 | 6-3 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Relayed with plain TCP | 143 | 117 | 138 | 131 | 90 | 156 | 122 | 108 | 132 | 137 | 132 | 123 | 111 | 149 | 104 |
| Saved by its writer | 91 | 92 | 108 | 100 | 111 | 141 | 63 | 85 | 109 | 99 | 56 | 109 | 82 | 130 | 105 |
| Stored by its node | 206 | 248 | 248 | 250 | 187 | 213 | 188 | 199 | 310 | 205 | 98 | 172 | 143 | 228 | 192 |

- **The total rate.** 85% leaves no margin over what the cluster saves, and the first 5 s reach only about 65%. Duplicates take 2 to 4%.
  In the first trials, readout and storage processes used under half a core each, and the tunnels most of the rest.
- **A busy orphan without a controller.** At 75% the total rate sufficed, and one slot overran for the whole dump. It needed 50 MB/s. Its only
  writer saved 37, on a server that relayed 130 with plain TCP and was storing 241 for others. Nothing tells the other writers to avoid a
  node whose own server's writer is behind. A window that was larger by 0.7 s of the orphans' rate made it worse: 13 and 4.5 slot-seconds
  lost, against 8.7 and 0. A second standby, or storage that yields to the local writer, has not been tried.
- **Epochs.** With a controller, dumps of 60 s had 340 to 680 epochs, against 110 to 220 without. Auxiliary leases and disks that reach their
  dump reserve probably cause them.

## A biased roofline

In the first alternating trials only the new version was audited, and plain TCP then measured about 25% lower before each trial of
0.2.0. So those got less load: at 1,160 MB/s they lost 0.1 and 0 slot-seconds, and at 1,250 without a control plane 196. Later pairs used one
measurement for both versions, and only those are in `docs/scale.md`.

## A full standby

Enforcing `slot_capacity` in the writers made a slot depend on the controller whenever its standby was full. Chaos on `lab` lost data as
`no_capacity` in that way, although other servers had room. A standby now exceeds its capacity for ticks with under 30% of the ring as
headroom, while its own slots keep up. On virtual time, a rack loss with no spare capacity and no control plane lost 49 slot-seconds before, and none after.
