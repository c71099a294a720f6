# An open run showed a loss of 0 as known

**Finder.** An independent tester, 2 of 2 trials: two racks' storage paused, so that no gap could be committed, and a front-end down for 25 s.
The run and the dump showed `lost_ticks` 0 with `is_loss_known`, and lost 387 and 745 slot-seconds in the end.

**Cause.** The latest ticks of an open record are always pending, so the rule ignored all its pending ticks.

**Fix.** A pending tick that has left the ring makes the loss unknown. `unit/runs/test_accounting.py` fails without that.
