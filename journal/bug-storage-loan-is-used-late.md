# A dump lost data as `storage_full` beside borrowed, empty disks

This bug is open.

**Found by:** an independent model tester of the cells, once: a row's loss, five full disks and faults of the controllers cost 19 slot-seconds.

**Reproduction:** In the simulation, a cell of 120 slots loses a third of its readout servers, and then its disks fill. The time from the loan until
every slot saves again follows the controller's CPU share: about 3.5 s at 1.2% of a core, 7 s at 0.7%, and over 10 s at 0.4%. With 40 slots and a whole
core, it is under 0.5 s. Killing either cell's controller adds about 0.5 s.

**Likely cause:** Each slot needs a new nodeset, and so new leases for both writers, while the controller is also replacing the lost servers' leases.

**What failed:** A nodeset of full disks has the low priority of routine changes. Giving it that of leases changed none of those times, because a loan
already queues every slot at that priority. Only a cheaper change of nodesets, or nodesets that list other cells' disks in advance, would help. Neither was tried.

**Test:** The expected failure `test_starved_controller_loses_nothing_as_storage_full_beside_borrowed_disks` in `tests/simulation/test_shortage_reasons.py`.
