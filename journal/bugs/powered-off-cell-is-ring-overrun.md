# A cell whose servers were all off lost its data as `ring_overrun`

**Found by:** a model's reading of the code; the simulation confirmed it.

**Symptom:** All readout servers of a cell lost power, and no other cell had room. The loss was `ring_overrun`, where the guarantees say `no_capacity`.

**Cause:** That reason needed a slot without an owner. A controller that hears no writer may be the one that is cut off, so it retires no owner.

**Fix:** After 3 s without any process, the controller records the shortage in each slot whose owner is silent or has exited, and leaves the lease alone. A new owner
ends the shortage. If the old owner reports again, it was only cut off, and the shortage is deleted. A controller that has just started and heard no process waits 30 s, so a
blackout's loss stays `ring_overrun` whichever server boots first.

**Test:** `tests/simulation/test_shortage_reasons.py`.

**Cost:** Two more commits for each slot. If a controller reaches the storage but no writer, and the writers lose data for another cause meanwhile, that is `no_capacity` too.

That guess has since been fixed by [the rule that a reason needs evidence](../loss-reasons-need-evidence.md).
