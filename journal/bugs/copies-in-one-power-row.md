# One slow disk put both copies into one power row

**Found by** an independent model tester of the data path.

**Symptom.** With two rows of two racks and one slow disk, 3 to 9 slots had unreadable data after a row's loss. Health had been `healthy`.

**Cause.** Only the nodeset's order separated rows. A writer that bypassed a node knew only racks, health counted copies, and repair saw the extent up to 60 s later.

**Fix.** The assignment names each rack's row, and writers and their proxies choose distinct rows among the fast nodes. A nodeset whose only node of a needed row is slow gets another.
Health counts failure domains.

If no other row has a fast node, the writer still uses one row, because waiting for a slow disk could cost a dump its data. The controller then commits those extents every 2 s,
repair separates them, and health is `at_risk` with `storage_row_shared`.

**Test.** `tests/simulation/test_power_rows.py`. The tester's case leaves nothing unreadable.

**Cost.** One field in the assignment. Speed was not measured.
