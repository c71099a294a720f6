# Disks, the data network, cabling and measured capacity

## Problem

The release had one storage node per server, one address per server, and every server could read every front-end. Its health
knew only `slot_capacity` and an optional declared bandwidth, so a cluster whose disks took a tenth of a dump was `healthy`.
Only the chosen options below were built; the others were rejected by the reasoning given.

## One process per disk

Several disks behind one process would share one boot ID, so a failed disk would have to stop the node from answering fences for
all of them, and one event loop would carry the server's whole rate. One process per disk needs no change to the log's rules.

| A disk's port | Why not |
|---|---|
| Its index in the list | Removing a disk moves all later ones. |
| Any free port, reported to the controller | Firewalls, `doctor` and the simulator need it in advance. |
| Assigned by `apply` and remembered | The same file would resolve differently in a bundle and in etcd. |
| A plain hash into 293 ports | 12 disks collide with a probability of 20%. |
| **A hash of the letters plus the number in the path** | Chosen. Numbered paths never collide; others are refused with a remedy. |

## The data network

Heartbeats hide a cut data link. Writers cope with one unreachable node by themselves, but the controller would keep it in
nodesets, choose it for repair and report `healthy`. Writers' reports would not help between runs, and cannot tell whose link is
cut. So a storage node probes one peer twice a second, and up to eight if that one is late. A node whose peers are all dead
reaches the same conclusion, so the controller acts on it only while `replica_count` other racks work.

## Cabling

Placement needed only a set of allowed servers per slot, placing the most constrained first. Two other things broke. A rebalance
ended at the first idle server that could take no slot. And controllers polled every front-end for the detector time, which they
cannot without a cable. They now poll through a cabled readout process, with the same hedged call as the link check.

Placement is greedy and never displaces a placed slot, so overlapping cablings with no slack can leave a slot without a reserved
standby although an assignment exists. Health shows that as `at_risk`.

## Capacity

| Source of the rates | Verdict |
|---|---|
| Rates seen during runs | Runs are a thousandth of a dump, and their commits measure latency. They would give a false `at_risk`. |
| Drills only | Nothing is known until someone runs one, and a drill does not lose a rack. Kept for shared limits. |
| Every node probes itself at start-up | All at once after a power cut, and again in the middle of a dump. |
| **The controller asks one node at a time** | Chosen. It knows of dumps and failovers, and keeps the results in etcd. |

A probe is a lower bound, so one good result is proof and a bad one is not: the rate is the best of three, at least 2 s apart.

Totals would hide the real limit. Planning `examples/lab.yaml` with the controller's own functions gave a mean of 1.5 GB/s per
disk after a rack loss, but 3.3 GB/s on 287 of the 1,440 disks, because a slot is not split over disks. The worst server received
50 GB/s. So requirements follow each lease, and `config check` asks for disks that take two slots.
