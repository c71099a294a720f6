# Cells on virtual time

## Problem

The split of the controller had only passed the demo. The simulation assumed one controller, and no test had two cells.

## Decision

- `replicate_cell` copies the three-slot cluster into further cells that share its racks, so a rack's loss hits every cell.
  Three seeds in seven use it. Lowering the limits in `model/cells.py` was rejected: the number of cells would then depend on the
  rules under test.
- The steps of a command are observed, not listed: each commit of the control record, and the cell's first schedule, fence, log
  commit and settlement. A step that a later change adds to the control record is then tested too.
- A fault can now stop all controllers of one kind or cell while etcd and the others work. That state did not exist before.

## Faults found

| Fault | Found by |
|---|---|
| A cell's spec had dropped the etcd role, so placement could give both writers of a slot to etcd servers. Their loss ended the quorum and cost 15 s of data. | An existing test |
| The cells' controllers counted toward a run controller's majority, so an isolated one raised an alarm for every rack. | An existing test |
| The first cell mirrored the slots that `apply` gave to another cell, and kept retiring their leases until they were isolated. | `test_cell_growth.py` |
| A cell whose slots and servers had all been removed made the cluster `degraded` for good. | `test_cell_growth.py` |
| While a cell was unknown, another cell's condition with the same key removed its slots from their alarm. | `test_cell_outage.py` |
| After a rollback, a deposed controller's summary counted for health. | Review; `test_cell_outage.py` fails without the fix |
| An added module could be put in another cell than the only servers cabled to it. | Review; `test_cells.py` fails without the fix |
| A merged condition gave its worst health to the modules of all cells. | Review; `test_merged_conditions.py` fails without the fix |
| A mirror dropped a new slot's record that was committed during its listing. | Review only; `test_cell_growth.py` has a slow listing |

A wrong guess: that a cell's settlement of a shorter dump could close the extended one. Records are closed only in their stored form.

## Seeds

The target of 200,000 seeds is missed. On commit c9ca3b4, 1,142 scenarios ran and passed, seed 360997 among them, and 488 had
several cells. Of every 11, three used a mixture and one ended with a rollback of the store. Another 1,518 passed on three earlier
commits. Six processes at idle priority ran them on an overloaded machine.

## Replaced tests

| Test | Change |
|---|---|
| All that meant "the active controller" | They hit both kinds, in turn or together. Those about leases, logs or slot reports hit the cell's controller. |
| Mutation `health_ignores_outcomes` | Its random faults no longer exposed it within the test's 600 s, on an overloaded machine. As the file prescribes for rare exposures, it now has a script: both writers pause for 4 s without a quorum. The expected violation is the same. |
| `test_work_budget.py` | Simulated agents now have a link, and their schedules were counted with the writers'. The old budgets apply to the cell's controller unchanged, and the run controller has its own. |
| `test_term_memory.py` | It follows the term's `BatchCommitter`, which both kinds have and to which the slot table refers. |
| Three fixtures that hid the agents from health | Removed, because simulated agents now send heartbeats. |
| `cut_power` | It kills every daemon of the server. |
| `test_finished_stop_survives_a_blackout_with_a_rollback` | The agents lose power too, because they now remember the run state. See [the review](replaced-tests.md#an-eighth-review). |
