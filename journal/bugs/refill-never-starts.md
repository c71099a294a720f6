# A disk that had lost data was not always refilled

**Found by:** the refill's author, a model, which left these cases open and narrowed the guarantee to match.

**Symptom:** without a control plane, two disks of a copyset returned empty or old, any time apart, and their data was lost.

| Case | Cause | Fix |
|---|---|---|
| An older disk, while another node is down | The node waited, because the missing copy might be on the other node. | It copies anyway. |
| The control plane fails during its repair | Only a rejoined lease started a refill, and the leases had been replaced. | The controller tells each node whether a lease or extent lists one of its earlier boots. Until it has denied that, its absence starts a refill. |
| A node is in no nodeset, or too many restart for a rejoin | The same | The same |
| A lent disk with another cell's dropped epochs | It copied only the epochs of its own leases. | A lease of another cell makes it treat that cell like its own. |

A lent disk that has left all of the borrower's nodesets [stays open](../refill.md#what-stays-open).

**Tests:** `tests/simulation/test_refill.py`. Two expected failures now pass, and the other cases have new tests. None of these cases was run on separate processes.

**Cost:** see [when it starts](../refill.md#when-it-starts). The effect of the added copies on a dump at real rates was not measured.

**A regression of this fix.** A model tester saw by reading that a wiped disk now copied every tick that seemed to lack a copy, also for nodesets that never listed it. Beside a silent
rack, that could fill the disk before its own ticks were restored. A node outside a lease's nodeset now waits while a member of that nodeset is silent
(`test_wiped_disk_takes_no_copies_for_a_silent_node_of_another_nodeset`).
On real processes, a second wipe then destroyed 20 slot-s in 2 of 2 trials. With the fix, the same script left no single copy, in one trial.
