# Chaos and the promise check had become weaker

**Found by:** a model review of the tests' history.

| Weakening | Now |
|---|---|
| No fault could exhaust a cell, so chaos never tested a loan. | Capacity is judged for the whole cluster again. During a control outage only one rack may fail, which each cell survives alone. |
| Outages of one group of controllers took the place of total ones: 9 of 21 instead of 9 of 13. | They are a kind of their own, `group-outage`. |
| Control outages did not count toward the 10 s in which a fault explains a move. | Kept for a restarted owner: its lease names an ended process, so the move is not of a healthy slot, and nobody can commit it during the outage. The old rule was wrong there. Outages of the run controllers or of another cell count again. |
| A paused process repeated its last sample. | Only its count of files, since it cannot close a socket. Its memory is measured. |
| Samples were added after a short schedule. | Kept. Without them such a trial had no verdict on leaks at all. |
| `noise` counted only the run controllers' terms. | It counts the cells' too. |
| The promise check's earlier alert asked for no earlier tick once it was 3 s late. | It asks for at least 0.5 s. Otherwise both alerts are sent again, and the third miss fails the scenario. |
| Faults without a control plane were exempt from P5, because clients see no progress then. | The writers' traces give the time of the save. Only combinations that exceed the design are exempt. |

The exempted stalls of 14 and 16 s had been measured through the API. In a check of 12 steps on `small` (seed 90417), the traces showed that every slot
resumed within 0.5 s of each of the 14 faults that hid progress.

**Test:** `tests/unit/sim/test_chaos_rules.py`, and the defects of `resume_times` in `tests/promise_check/test_checks.py`.

**Without the fix:** The tests fail with the earlier rules for exhaustion, the share of total outages, other cells' outages and resume times. Nothing
failed without the check of epochs across pages, the minimum backfill, a paused process's memory or the cells' terms. Each now has a test that does:
`test_checks.py`, `test_backfill_step.py`, `test_paused_memory.py` and `test_noise_terms.py`.

**Cost:** Twice as many outages in a chaos trial.

## Random faults still seldom exhaust a cell

A trial now reports `loan_count`. It was 0 in a trial of 100 faults on `two-cells` (seed 1), with up to 11 faults at once. Five of one cell's eight
servers must be down for seconds while the other cell has room, and a rack's fault costs both cells the same.

So `test_cell_that_chaos_exhausts_borrows_capacity_and_breaks_no_promise` in `tests/cluster/cells/test_chaos.py` schedules those five power losses. They
must pass the schedule's tolerance check, and the trial has its racing clients and all its checks. The cell borrowed, and nothing was lost. It takes 73 s.

That trial of 100 faults shared its six cores with a simulation, and failed: five slots lost 0.25 s of a look-back as `ring_overrun`. Their owners on r1-s2 and
r7-s2 were killed within 3 s, the second just after the alert. A further new owner went silent without a fault, and the cell's controller logged that it was starved.
The next owner began 5.5 s after the alert.

A second trial of 100 faults had its six cores to itself, on a machine with a load average of 50 to 80. A controller logged that it was starved within the first seconds.
After about two minutes of faults, the cluster did not recover in four more, and the trial ended with a timeout and no audit. Writers went silent thousands of times without
a fault, and the cells' controllers kept yielding their terms. What sustained that overload was not established. Trials of 25 faults passed three times on those cores.
