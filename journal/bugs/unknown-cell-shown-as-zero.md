# A cell without a controller was shown as zero and down

**Found by:** an independent model tester of the console.

**Symptom:** With only the three controllers of a cell paused in a dump, status showed 0 B/s and no slots on any server. The
console showed "0/3 up" for each rack and three `rack_down` alarms, and offered Start and Next, which were refused.

**Cause:** Totals were sums over the cells that had a summary, so a missing one counted as zero. The map counted unknown servers
as not up. Each paused process raised its rack's alarm. The buttons looked only at the run controller.

**Fix:** The rate and the stale writes are null, and `is_slot_count_known` is false, without the cell's summary. The rate is also null
if the cell's controller is cut off from its writers, and no sample is stored then. A cell whose slots are all excluded leaves the
rate known. The map counts unknown servers, and the headline is "Capture is not confirmed". If no controller of a cell runs,
`cell_unavailable` is their only alarm. Start and Next are disabled in a `degraded` partition, which is the rule that the API
applies.

**Test:** `test_figures_of_a_cell_without_a_controller_are_unknown` in `tests/cluster/console/test_control_plane_faults.py`, in
Chromium on a real cluster.

**Cost:** Two fields of daemon messages can be null, and servers have a new one. A null `slot_count` was tried first, and clients of
the previous release cannot read it. The plots have no samples while the rate is unknown.
