# Repair waited for a wiped node that took no copy

**Found by** an independent model tester, by reading. The simulation confirmed it.

**Symptom.** If a replaced disk hangs, or cannot reach the other copy, its ticks keep one copy although other racks have space.

**Cause.** A listed replica that lacked ticks was their only target.

**Fix.** Other nodes become targets too if its syncs stall or a copy to it has just failed.

**Test.** `test_repair_turns_to_other_nodes_if_the_wiped_one_takes_no_copy` in `tests/simulation/test_slow_disks.py`.

**Cost.** None.
