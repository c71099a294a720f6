# A dormant third lease

## Problem

Only a controller with etcd could give a slot a third writer, and a proxy needs a live writer to ask it. So two racks that failed while the control plane was down
lost the rest of a dump for every slot whose owner and standby they held, beside idle servers: 2 of 24 slots on six racks.

## Options

| Option | Result |
|---|---|
| A second standby | Its owner reports to twice as many peers after every flush. An [earlier entry](bugs/slow-writers-without-control-plane.md) rejected it for that. |
| A new role beside the auxiliary writer | Four writers, a new stored value, and two sets of rules for replacing a third writer. |
| **The auxiliary writer, granted in advance and dormant** | Chosen. The record's format is unchanged, and the rules that retired an idle auxiliary writer, or a silent one at once, are gone: it is replaced like a standby. |

The old choice of an auxiliary writer had one advantage: it was made when the controller knew which servers were slow. So that choice remains, as the replacement of a
dormant writer that is needed and cannot help. And a dormant writer notices two silent peers only after 1.15 s, where a new lease had taken 0.75 s. So the controller
tells it when it counts both as down.

## Can proxies go?

No. They were measured on virtual time, without a control plane, against a third lease that got every report, which is its best case. The figures are the least ring
headroom in seconds for four seeds, and the slot-seconds lost.

| Case | Proxies | Third lease | Both |
|---|---|---|---|
| A rack fails, and the busiest orphan's standby is slow | 4.4, 2.6, 6.8, 2.7 | 1.1, 1.0, 2.0, 2.5 | 6.1, 6.9, 4.4, 4.7 |
| Both writers of the busiest slot are slow | 5.1, 7.1, 6.4, 6.7 | **0.7, 0.6 and 9.2 lost**, and 2.1 | 6.9, 7.6, 6.1, 5.9 |
| Seeds 3 and 76 of `slow_scenario` | 0.9, 1.6 | 4.5, 3.5 | 4.5, 3.4 |
| Only a server that was added later reaches the front-end | Nothing lost | **Fails** | Nothing lost |

A lease is one process, chosen before the fault, whereas proxies are whichever of 16 have room. Any fault that takes all three writers' links shows the difference.

One case got slower. With three servers of capacity 2 and three slots, one dead and one cut off from the front-end, the last server's proxy transfers used to take turns
among the slots. Now it leads in two and refuses the third until that has 30% of the ring left: 7.1 s unsaved instead of under 5, and no loss. That cluster lacks the capacity.

## Capacity for two racks

When racks A and B fail, a process starts its standby slots of A and of B, and its auxiliary slots whose other writers are in exactly those two. An auxiliary writer is reserved if
that fits, and standbys prefer processes on which the first two terms fit. `lab` has 688 places for 600 slots after two racks, and all pairs fit at the first placement.

| Attempt | Observation on 9 racks of 12, on virtual time | Decision |
|---|---|---|
| Move every unreserved auxiliary writer to a reserved one | After a rack's loss, about 300 more leases changed, although the cell could not survive two further racks anyway. | They move only if the cell's total capacity suffices. |
| Review only auxiliary writers | After the rack had returned, the count stayed at 1: processes with seven owners held standbys of several racks. | Standbys move too. The count returns to 2 without a `rebalance`. |
| Count auxiliary slots against a standby's room | Standbys stayed crowded on a returned rack: 20 pairs of racks instead of 25 on six racks. | They count only between equal candidates. |
| Retire each renewed lease when its own writer has the new one | Up to three commits and three fences per slot. | A slot's renewed leases are retired together. |

The placement is greedy. On 6 racks of 3 with 90 slots and room for 96 after two racks, it reached 2 at the boot, but only 1 after a rack had failed and returned.

One owner's slots share an auxiliary writer as far as it has room. That makes 198 pairs of owner and auxiliary writer for 600 slots, instead of up to 600.

## Cost

Cores of `lab` on an idle machine of 32 cores, in three alternating runs of `python -m runctl.sim.bench.cores lab` with windows of 6 s. Both sides have the first
version of the writer that lets a third lease sleep, and differ only in whether the controller grants it. The figures are the median and the range.

| Phase | Without the lease | With it | Change |
|---|---|---|---|
| No run | 3.28 (3.27 to 3.40) | 3.52 (3.47 to 3.74) | +7% |
| A run | 8.54 (8.51 to 10.38) | 8.89 (8.55 to 9.22) | +4% |
| A dump, 2 to 8 s after its alert | 10.6 (10.4 to 12.7) | 13.4 (13.1 to 13.6) | **+27%** |

The target was 5%. In the dump, the writers gain 2 cores and the controllers 0.4. On virtual time no auxiliary writer saves or reports in a dump. So the guess is that a real look-back, which
takes over a second there, wakes them, and that they go on helping. That is not confirmed.

The controller also commits more. On virtual time, a rack's loss took about 1,200 commits for 600 slots with one nodeset per slot. With three it took 2,800 before the decisions in the table above.

## Two racks on `lab`

One trial of `runctl bench two-rack-loss --no-control-plane` on 32 cores took both writers from 10 slots. It lost nothing, and every orphan resumed within 1.19 s. But the peak unsaved age was
**4.2 s, against a target of 3 s**, and 11% of the data was saved twice. The second rack failed 2.6 s after the alert, and the machine's host withheld 408 CPU-seconds. The cause was not found.

## Fences

A gap needs every listed lease fenced, and a lease is blocked when two nodes of its nodeset are down. A third lease lists its process's nodeset, which that process's own slots
list already. So it adds no failure that blocks a fence. It does add slots to each such failure:

| 9 racks of 12 | Pairs of disks that block any slot, of 144 in distinct racks | Slots per such pair |
|---|---|---|
| One nodeset per slot, as in 0.3.1 | 144 | 42 |
| Owner and standby with their own | 143 | 81 |
| And the dormant lease | 143 | 117 |

A run or dump is settled only when all its slots are, so it waits as often as before. More slots' archiving waits meanwhile.

Giving the dormant lease its standby's nodeset would remove the last step. But its process would then connect to, and probe, up to five more nodesets, or start without knowing
that they work, and would save with no local copy. Two other ways were not tried. Nodesets could be drawn from a few fixed groups of disks, so that most pairs block nothing.
Or a dormant writer could state that it has never appended, which changes F3 and needs the model first.
