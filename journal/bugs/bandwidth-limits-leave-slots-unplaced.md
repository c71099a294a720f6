# With bandwidth limits, an accepted `apply` left slots without an owner

**Found by** an independent tester of the core, with random configuration changes in a run.

**Symptom.** With cabling, `bandwidth_bytes_per_s` and one slot ten times as fast as the others, an `apply` that changed `slot_capacity` exited with 0. One or two
slots then stayed `no_capacity` and lost their data, although a placement of all slots existed.

**Cause.** The search for moves (`capacity/relocation.py`, see [the earlier fix](cabled-slots-get-no-capacity.md)) was complete only for slots of equal rate.

- It tried to move the fastest slot first. That attempt failed and marked every process as visited, so no slower slot could move to one, even into free room.
- It tried to vacate processes whose total bandwidth was below the slot's rate, and kept the failures that it had recorded under moves that it then rolled back.
- If the fast slot used all the bandwidth of a server with a large `slot_capacity`, only an exchange of slots could help, and the search made none.

**Fix.** A first pass displaces no faster slot. A visited process can still accept a slot directly. A process that could not accept the slot even if empty is skipped,
and a rollback restores the recorded failures. If no chain of moves exists, a fast slot is removed from a process with unused `slot_capacity` and placed elsewhere,
so that the slots which it displaces can take its room.

**Test.** `tests/unit/capacity/test_relocation.py` and `tests/simulation/test_relocation.py`. Of 600 random placements of the tester's configuration, 279 left a slot
without an owner before, and none does now.

**Cost.** In synthetic cells of 200 processes whose bandwidth is exhausted, a search took 0.1 to 0.8 s for one or two rates (0.1 s before), and up to 4 s for many distinct rates (as before).

**Remaining limit.** Placement under bandwidth limits is bin packing, so the search remains a heuristic. It can miss a placement that needs several exchanges,
or the exchange of a slot that is no faster than the unplaced one (an expected failure in the unit tests). Status then reports `slots_no_capacity`.

**Later:** [one placement function](../one-placement-function.md) closed what this entry leaves open.
