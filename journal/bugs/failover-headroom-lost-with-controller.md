# A failover's event overstates the headroom if the controller fails too

**Open.** No data is at risk: only the event `failover` and the plot of the lowest headroom are affected.

**Found by:** a model, when the test clusters moved from the disk to memory. `test_crew_takes_a_run_through_a_rack_failure` requires that the event's headroom is at least
0.13 s below the ring's depth, and got 9.874 s of 10.

**Cause:** The save traces show a real minimum of 9.81 s, at the standby's first save. A writer reports each minimum once, and that report went to the cell's controller, which
was in the lost rack. Its successor knew only normal flushes, at 9.87 to 9.88 s. On a disk, one of those flushes had always been slow enough to satisfy the test.

**Wrong guess:** that a faster sync had made the takeover itself faster than the test's bound.

**Fix, not made:** a writer would repeat the minima of unanswered reports, in a field of their own. The existing field also decides health and evictions, so an old value must not go there.

**Tests:** `tests/simulation/test_failover_headroom.py` is a strict expected failure with the controllers down, and passes with them up. The console's test keeps its fault. It applies
the bound of 0.13 s only if the controller survives, and otherwise that of a normal flush. The new `test_failover_shows_its_lowest_headroom` always applies the bound of 0.13 s.
