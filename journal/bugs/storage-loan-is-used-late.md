# A dump lost data as `storage_full` beside borrowed, empty disks

This bug is fixed for disks that fill gradually. See the end.

**Found by:** an independent model tester of the cells, once: a row's loss, five full disks and faults of the controllers cost 19 slot-seconds.

**Reproduction:** In the simulation, a cell of 120 slots loses a third of its readout servers, and then its disks fill. The time from the loan until
every slot saves again follows the controller's CPU share: about 3.5 s at 1.2% of a core, 7 s at 0.7%, and over 10 s at 0.4%. With 40 slots and a whole
core, it is under 0.5 s. Killing either cell's controller adds about 0.5 s.

**Likely cause:** Each slot needs a new nodeset, and so new leases for both writers, while the controller is also replacing the lost servers' leases.

**What failed:** A nodeset of full disks has the low priority of routine changes. Giving it that of leases changed none of those times, because a loan
already queues every slot at that priority. Only a cheaper change of nodesets, or nodesets that list other cells' disks in advance, would help. Neither was tried.

**Fix:** The second of those, when it matters. A cell now requests storage as soon as too few of its racks would take runs after a dump, and gets only disks that would.
Nodesets already list such nodes as spares, so the writers turn to them without a controller. A dump's share is many minutes of a run, so the leases have time.
The state `filling` was not used: it begins at 75%, where a loan would last for days on a cluster that needs none. Cheaper changes of nodesets would only move the CPU share at which the loan is late.

**What remains:** Disks that all fill at once, while every controller of the cell is starved, still lose data as `storage_full`. That is the limit of a control plane that is down.

**Test:** The last three tests of `tests/simulation/test_shortage_reasons.py`. The first has the faults of the old expected failure after 30 s without room for a dump. It loses data without the fix.
No real cluster was tried with a starved controller.

**Cost:** The stored field `needs_room`, and earlier loans, whose data is copied back afterwards.
