# The refill skipped ticks that two writers had saved

**Found by:** a model tester, in [the refill's only independent trial](../testers-0.4.0-promises.md#saved-ticks-were-unreadable-after-refills). Its disks were not kept, so that this is the same loss is inferred from the symptom.

**Symptom:** without a control plane, disks returned empty or old 15 s apart, and each logged its refill. Afterwards some saved ticks of a dump had no readable copy.

**Cause:** after a failover, epoch 1 has a tick on nodes A and B, and epoch 2 on B and C. B stores epoch 1's chunk, and only an admission for epoch 2.

| Wiped | What the refill did |
|---|---|
| A | Nothing, because epoch 2 had the tick on two racks. |
| C | Nothing. Admissions counted as copies but not as sources, and C may not copy epoch 1, because it is outside that nodeset. |
| B | Nothing was left to copy. |

Reading the rule showed two more ways to skip a needed copy. Another epoch's copy on the rack's other disk counted. And a replica that repair had put outside a valid lease's nodeset was never refilled.

**A wrong guess:** the tester thought that the bytes had survived under the other epoch, and that reads did not use them. Repair searches every node whatever the epoch, and the audit found no copy on any disk.
Skipping on A alone loses nothing.

**Fix:** each epoch is refilled by itself, from chunks and admissions alike, and a copy of another epoch's chunk gets an admission. See [the design](../refill.md), which also has the fixes of its open cases.

| Trial | Before | After |
|---|---|---|
| `small` on separate processes: writers pause in a dump, and three disks are wiped in the order above | Six logs unreadable, and the audit fails, in 1 of 1 | No loss, and the audit passes, in 2 of 2 |
| The same with all eight disks empty or old, in random order | Not run | No loss in 1 of 1 |
| Simulation, all disks in random order | 1 of 12 seeds lost data | Not repeated |

**Tests:** `test_all_disks_with_a_tick_that_two_writers_have_saved_lose_their_data_in_turn` in `tests/simulation/test_refill.py`, whose scenario lost data with 3 of 3 seeds before, and `tests/unit/log/test_refill.py`.
Its first version found no such tick, because with two disks per rack the writers' nodesets were equal or disjoint.

**Cost:** a refill also copies the duplicates and unsaved appends of failovers, which cover fractions of a second. They stay until their ticks are archived.
