# An excluded module whose cell was switched off refused every run

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** After `exclude --module` and a power-off of that module's hall, `run start` was refused with "site underground is
unreachable" or `storage_insufficient`.

**Cause:** A condition of a whole cell degraded all of that cell's modules, excluded or not. A cell's controller also judged a
site from its own servers alone.

**Fix:** The run controller limits every such condition, `cell_unavailable` and `store_recovery` too, to the modules that have an
included slot in the cell. Without any, it is at most `at_risk`. A controller calls a site unreachable only if it observes all of
the site's readout servers.
The end of a run or dump had the same mistake, and now waits for no cell whose slots it excluded throughout.

**Test:** `tests/simulation/test_unused_cell.py::test_cell_refuses_runs_only_while_it_has_an_included_slot`

**Cost:** One pass over the slots for each cell that has such a condition, in each health query. Not measured.
