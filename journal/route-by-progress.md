# Routing a writer's work by progress

## Problem

Release 52dfffc lost data to a slow server. Its owner read far more than it could send, and its standby helped only when the
data was 6 s old. The copyset changed only when a node was late, and nothing was known of an idle node.

## Design

| Rule | Code | What it replaced |
|---|---|---|
| A process claims what it saves in 0.3 s plus two syncs, oldest ticks first | `log/window.py`, `readout/claims.py` | The base window, its urgency factor, the throttled logs and the shrinking read step |
| A writer takes ticks that have waited 0.5 s if they are 0.5 s older than its own backlog, and takes overdue claims | `readout/capture.py` | The standby's five cases |
| The copyset is the first in the nodeset that is not clearly slower than the best | `log/completion.py`, `log/copysets.py` | Late counts, the avoidance timer and the link-draining check |

A probe that finds a disk busy still counts as progress. A node writes the oldest ticks first, so it can be silent toward one
writer for long while it works.

## Measurements

**All figures are from virtual time, and each is one seed.** Nodesets had three nodes. The scenarios are those of
`tests/simulation/test_sharing.py` and `test_overload.py`. The present figures include the controller's auxiliary leases.

| Case | Release | Now |
|---|---|---|
| One link carries a quarter of its need: peak unsaved age | 5.1 s | 1.8 s |
| One server loses 10 to 15% of its packets to the front-ends, with no control plane | 7.0 s | 1.7 s |
| A rack fails and returns with no spare capacity: most slots saved at once, with `slot_capacity` 2 | 6 | 2 |
| The same: peak unsaved age. The orphans now wait for the rack, and a longer outage loses them. | 1.9 s | 5.1 s |
| A rack loss at 50%, and one link at 35%: headroom | 1.1 s | 3.0 s |
| A rack loss among 18 servers at 55%: headroom (target 3.5 s) | 4.1 s | 4.2 s |
| The same at 85%, in a dump of 16 s (target 2 s: **missed, and worse**) | 2.1 s | 1.65 s |
| Two racks of four lose 15% of their packets, with `slot_capacity` 6: slot-seconds lost (**still a loss**) | 143 | 0, 2, 5 and 48 in four seeds |

The help delay, on the slow link. The same constant is the margin over the helper's own backlog, and a part of the claim timeout.

| Delay | 0.25 s | 0.5 s | 1 s | 2 s |
|---|---|---|---|---|
| Peak unsaved age | 1.3 s | 1.8 s | 2.2 s | 3.1 s |
| Duplicates | 0.4% | 0.7% | 0.8% | 0.8% |

0.25 s is best here, but is about one TCP retransmission, and this case has no CPU limit. So 0.5 s stays until real noise is measured.

| Change | Case | Without | With |
|---|---|---|---|
| A window of 0.25 s, not 0.5 s (0.3 s was chosen) | A rack loss and a slow link | 0.7 s of headroom | 3.3 s |
| Round trips do not count as latency. They grow with the window, which then grew with them. | The slow link | 2.0 s of age | 1.6 s |
| Reads in flight count against the limit on rescued ticks | 150% of the links | 333 MB/s, 631 to 677 MB queued | 345 MB/s, 156 MB |

## What stands in the way

- **Two lossy racks.** The worst slots had owner, standby and auxiliary writer in the lossy racks. A writer in a good rack saved
  the backlog within 2 s of starting, but got its lease up to 20 s late. The audit's check of loss records also failed in six of
  eight such runs, which was not examined. Nodesets with more nodes were not tried. There is no test; `shared_dump.drop_packets` makes the fault.
- **New epochs.** The controller replaced nodesets for the nodes that writers report as late: 845 new epochs at 85%, against the
  release's 110. Writers now report a slow node only while their best copyset has no queue. The rack losses were measured before that.
- **Capacity.** A process admits at most `slot_capacity` slots at any instant, but finishes the claims of a slot that it gives up.
  Under load, up to 8 slots were saved in one half second with a capacity of 6.
- Not measured: `rack-loss` and `process-kill` against the release, packet loss on a real cluster, and a real shortage of CPU time.

## Tests

In `test_sharing.py`, the limits of the slow link, the lossy link and the capacity are all exceeded by the release's figures above.
The slow link's test allows 1.5 s until the first help, not 1 s. The release also meets the limits of the test of an unreachable
spare node, so that test does not reproduce the field's fault.

### Replaced tests

| Test in `tests/unit` | Change |
|---|---|
| `test_standby_shares_the_backlog_of_a_late_owner_only_when_headroom_is_low` | The boundary is the help delay. |
| `test_throttled_standby_shares_only_a_backlog_that_is_older_than_its_own` | The same cases and one more, on `select_help` |
| `test_dump_on_the_reserve_displaces_the_run_and_is_read_only_by_the_owner` | The standby now helps, with exactly the dump's unclaimed ticks. |
| `test_copysets.py` | `is_overdue` and `disk_s` stand for `late_count` and `late_time`. The assertions are the same. |
