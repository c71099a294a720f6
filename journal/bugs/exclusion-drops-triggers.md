# Excluding the first module drops the records of the last accepted triggers

**Open. It loses data:** those triggers have no record, and the run counts none as incomplete.

**Found by** a model tester on the candidate for 0.4.0. It breaks "Each accepted trigger gives exactly one record". Such a record should name its slots as `excluded`.

## On a real cluster

Module m1 has two UDP front-ends, with slot 0 in rack r1 and slot 1 in r2. Module m2 has one with slots 2-3, in r4. The trigger type has `slots: "0"`, `before_s: 0.001` and `after_s: 0.002`.

1. Start a run. One thread calls `send_trigger` with the default tick, with 10 ms between calls.
2. Ten times: wait 1 s, exclude slots 0 and 1, wait 0.5 s, and include them.
3. Stop the run, and wait until its trigger totals are final. Compare the accepted IDs with `list_triggers`.

7 of 564 and 7 of 493 accepted triggers had no record, in 2 of 2 trials. With only slot 0 excluded, 1 of 1 passed.

## Cause

Both copies of a decision go to the first two recorders, which are both in the first module (`list_recorders` in `api_server/triggers/planner.py`). A front-end appends the entry about 20 ms later, or at the
decision's tick, which may be up to 1 s ahead (`append_due_entries` in `ring/cutter.py`). By then the exclusion has ended the capture of `decisions`: in `_build_coverage` (`runs/coverage.py`), a stop or a
pause has a tail, but an exclusion has none.

## Untried fix

Give the `decisions` stream the same tail after the start of an exclusion, in the coverage and in the writers' schedule. Copies in two modules would not cover an exclusion of all recorders.

## Test

`test_accepted_decision_is_captured_although_its_module_is_excluded_before_its_tick` in `tests/simulation/test_trigger_dispatch.py`.
