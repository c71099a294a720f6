# One nodeset per process, with the local disk first

## Problem

Up to 0.3.1, a slot's standby listed its owner's nodeset. A process with five standby slots was therefore connected to up to six nodesets, and after a failover
it wrote each orphan to other nodes than its own slots, in messages of its own. Its own server's disk was [only a spare](saturated-links-and-disks.md), and only for
the owner. At the detector's rate a server then receives three bytes and sends two for each one that it saves.

The local disk had been a spare for one reason: the first copyset avoided the owner's rack, so that a standby that starts would not also meet a dead node.

## Decision

Each process has one nodeset, and all its leases list it. Its first node is a disk of its own server, if that disk takes dumps, does not stall, and costs the nodeset no
rack or power row. When the disk returns after a failure, the process gets a new nodeset.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How do disks stay even? | All processes that need a nodeset choose together. Every local disk is charged first, and then the busiest process picks its other nodes first. | Choosing at each process's first lease. A standby's turn comes before its own load is known, and early choosers pick disks that get a heavy local load later. |
| Many processes and one disk | The disk takes a further process only up to the mean rate of all disks. | Always local. Eight processes would give it four times the mean in the unit test's layout. |
| How does a standby avoid the owner's rack? | The controller prefers, within a rack, a process whose first copyset avoids it. | Reordering the nodeset per slot, which splits the process's group again. A hard rule cannot hold: with four racks it leaves exactly as many candidates as a rack has slots. |
| A server without a disk | Its first copyset is chosen by load alone. | A disk of its own rack first. That halves the standbys that meet a dead node, but every orphan's retired lease would list one, which a second failure turns into a blocked fence. Not built. |
| Whose rate counts? | That of each slot's first available writer. | The owner's. A rack's nodesets are replaced at the moment of the promotions, when its slots would count for nobody. |

A standby's process is also an owner, and appends to its first copyset in every flush. So it notices a dead node at about the time at which it notices the dead
owner, and the two delays overlap instead of adding up. That is why a preference suffices.

## Measurements

On virtual time, one seed each, with 2% of the slots ten times as fast. "Before" is 0.3.1's placement. The third lease of [the next entry](dormant-third-lease.md) is included in "after".

| Layout | Busiest disk over the mean, before / after | The same after a rack's loss | Slots with a local first copy | Standbys whose first copyset has the owner's rack |
|---|---|---|---|---|
| 4 racks of 3, 8 disks, 24 slots | 1.21 / 1.45 | 1.73 / 1.18 | 16 | 7 |
| 6 racks of 3, 18 disks, 90 slots | 1.33 / 1.50 | 1.46 / 1.46 | 90 | 16 |
| 9 racks of 12, 18 disks, 600 slots | 1.06 / 1.06 | 1.33 / 1.13 | 84 | 57 |

In the two small layouts the busiest process alone is above the mean, so 1.0 cannot be reached.

With a disk in every server, the simulated links carry 0.64 of the bytes of two remote copies, where the bound is 0.6. An overload test that had offered 150% of
the old roofline stopped losing data, and now offers a third more: the links save 510 to 570 MB/s, where the test had required 340.

## Costs

- **More leases list a failed node.** In the largest layout, a rack's loss renews leases of nine slots in ten instead of about half, because a slot has three nodesets.
- **A blocked fence affects more slots.** The [next entry](dormant-third-lease.md#fences) has the figures.

## What assumed a shared nodeset

| Place | Result |
|---|---|
| Fences, reads, repair, drains, `declare-lost`, loans | They already went through every lease, because auxiliary and outgoing leases could differ. |
| The required rates of `config check` and the capacity monitor | They followed the owner's nodeset after a failover, and now follow the standby's. |
| A rolling restart's wait for complete nodesets | It checked the owner's only, and now checks all. |
| The reason `storage_full` | It looked at the owner's disks, and now at those of the writer that reports them as full. |
| A restarted writer's inventory | It now shows only what its own nodeset holds. What another writer saved is read again if the ring has it, and a fence finds the rest. |
| Records of earlier releases | A process adopts the nodeset of a lease that it owns. Its other leases, and a nodeset whose local disk is a spare, are renewed once. |
