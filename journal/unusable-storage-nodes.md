# Storage nodes that only their heartbeats reach

**Status:** superseded by [route-by-progress](route-by-progress.md) and [leases-by-progress](leases-by-progress.md). Writers bypass such a node, and it stays listed.

## Problem

One chaos trial on `small` (seed 3864075019) left a fragment unsaved for 11.5 s, and one on `lab` moved 87 healthy slots. Their
logs were not kept, and a seed does not replay a real cluster, so the cause below is inferred from equal symptoms.

The chaos schedule in virtual time, with half of the faults outlasting the ring, found nothing in 47 seeds. It had no packet loss.
With 40% loss, enough heartbeats arrive to keep a node alive, while TCP delivers almost nothing. Two such nodes stayed in a
nodeset, and the controller replaced the writers instead, with the same nodeset.

## Options

Each trial had 40% loss for 12 s on a `small` cluster. Two racks exceed its readout capacity; a rack and a server do not.

| Change | Peak unsaved age (s), two racks | Rack and server | Healthy moves per trial |
|---|---|---|---|
| None | 11.6, 12.3, 10.2 | 10.4, 7.5, 6.4, 6.0 | 0 to 9; some in 5 of 7 |
| Writers report late nodes, and one that is late for 2 s counts as slow | 7.3, 6.5, 6.7 | | 0 |
| Also prefer racks without a slow node | 10.0 with a loss, 5.1, 4.6 | 3.9, 4.8, 6.5, 1.9 | 0 |
| Also let lateness decay, instead of resetting it at each reply | | 2.2, 2.4, 6.3, 4.9 | 0 |

The first cell ran on an 8-core machine, and the others on three cores. Two options were rejected by reasoning. A probe from the
controller misses a node that is cut off from the writers only. A new nodeset at each eviction can pick the same two nodes.

## Open

In the last row, both ages over 4 s were of a slot whose owner and standby were both behind lossy links. Probably their
occasional reports restart the eviction timer. Loss on two racks that hold etcd members also stops the control plane, and lost data
with and without these changes.
