# Negative ring headroom fails a test

## Problem

An owner queues up to 64 MiB per stream. At the tests' rates that is 8 minutes of data, and on the detector 39 ms. So a
test could stop all saving for longer than the ring and still lose nothing. The limits on unsaved age did not close this:
the simulation measured only the reduced stream, and a look-back has less headroom than either limit (5 s and 10 s).

## Options

| Option | Result |
|---|---|
| Scale the queue to the test's rate | It changes the product under test, and 39 ms is less than one flush. Not tried. |
| Use the headroom that owners report | It is clamped at 0, and absent while no controller is active. Only the promise check uses it, because it may see nothing else. |
| Compare each tick's first acknowledgement with the generators' clock | Chosen: `runctl.sim.properties.headroom`. |

Saves are compared as ranges, not as one saved tick per log, so they may come in any order. Two kinds of save do not
count. One is a tick that its alert requested with under a tenth of the ring left, which may be `alert_late` anyway. The
other is a slot that the test allows to lose data, since it resumes at the ring's oldest tick. Chaos exempts no slot.

## Exempt tests

`grep -rn 'HeadroomExemption\.' tests` lists them.

| Exemption | Test | Least headroom |
|---|---|---|
| `WAITS_FOR_CONTROL_PLANE` | `test_ring_headroom.py::test_replica_that_fails_without_a_store_quorum_costs_no_lookback` | -1.13 s |
| `TESTS_QUEUE` | `test_ring_headroom.py::test_fragment_that_only_the_queue_preserved_fails_the_scenario` | -1.01 s |
| `TESTS_QUEUE` | `test_compound_faults.py::test_compound_fault_loses_nothing[kill_owner_while_all_disks_are_slow]` | -1.79 s in 40 seeds |

The guess was that several existing tests wait for the control plane. None that was run does: they stop etcd or the
controllers without also failing a replica, or for less than the ring. So the first row is a new test, which keeps the
case visible. Its exemption must go when a writer can change replicas without etcd.

In the last row one append takes up to 4 s, and a look-back starts with as little as 2.5 s. No failover design helps there:
the real detector would lose that look-back.

All simulation tests were run under the rule, and 60 cluster tests: those of older stores, spools, full storage, run
commands and faults, grey failures, cold starts, configuration changes and the archive. Their least headroom was 1.0 s, for
a deliberately late alert, and otherwise 4.6 s. The fault matrix and `tests/lab` were not run for this note.

## Limit

A real cluster's trace does not tell a `not_requested` record from data, so a backfilled tick counts as saved when it was
skipped. The simulation records only fragments, and measures backfills exactly.
