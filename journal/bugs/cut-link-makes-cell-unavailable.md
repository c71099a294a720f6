# One cut link between controller servers refused all runs

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** While the servers of the active run controller and of an active cell controller could not reach each other, health
was `degraded` with `cell_unavailable`, no run started, and that cell was not archived.

**Cause:** Both controllers reached etcd and the third controller, so neither election saw a fault.

**Fix:** A cell controller's heartbeat says whether the run controller polls it. An active one that has not been polled for 3 s
yields to a peer that is polled, has CPU time and hears as many daemons. Such a peer also gets a head start in the election.
Relaying the summaries was rejected, because archive plans, drains and exit reports use the same link.

**Test:** `tests/simulation/test_cell_elections.py::test_cut_between_active_controllers_moves_the_term_of_the_cell_once`

**Cost:** One field in `ControllerHeartbeat`. The cell is unavailable until the term has moved, which the test bounds at 6 s.
