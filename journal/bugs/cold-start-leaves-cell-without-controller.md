# After a blackout, a cell with few servers elected no controller

**Found by:** an independent model tester of clusters with several cells.

**Symptom:** With 3 of a cell's 8 servers back, its 376 slots captured nothing beside spare capacity, and a dump lost 3,854
slot-s. Every remedy needed that cell's controller.

**Cause:** Before its first term, a controller waits until enough servers have registered to reveal an older etcd. A cell's
controller counted only its own servers, without a timeout.

**Fix:** The run controller passes the same check with the servers of the whole cluster, which is all that a cluster of one cell
requires. A cell now waits for its own servers for at most 3 s after an active run controller has first polled it. This also
covers a restart of all of a cell's controllers, and a cell that is added before its servers run. It still compares etcd with each
of its storage nodes that is present or returns. A rollback of which only the absent servers know is therefore noticed when one of
them returns, as with one cell.
The first version still lost ticks, because each borrowed process that connected restarted the 3 s wait for booting servers. Only the
cell's own processes do that now.

**Test:** `tests/simulation/test_cell_elections.py::test_cell_without_servers_resumes_after_all_controllers_restart`

**Cost:** A cell whose servers start over 3 s after the run controller may borrow servers, and `rebalance` then moves those slots
back.
