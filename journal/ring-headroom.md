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

## Tests that waited for the control plane

The guess was that several existing tests would fail because healing waited for etcd. None that was run did. So
`test_ring_headroom.py::test_replica_that_fails_without_a_store_quorum_costs_no_lookback` was added to show the case. With
the segment log it had a headroom of -1.13 s and an exemption. With standbys and nodesets it passes without one.

All simulation tests were run under the rule with the segment log, and 60 cluster tests: those of older stores, spools, full
storage, run commands and faults, grey failures, cold starts, configuration changes and the archive. The cluster tests'
least headroom was 1.0 s, for a deliberately late alert, and otherwise 4.6 s. The fault matrix and `tests/lab` were not
run for this note.

## Exempt tests

`grep -rn HeadroomExemption.TESTS_QUEUE tests` lists them. In each, all storage is slower than the headroom allows, so no
failover helps, and the real detector would lose data.

| Test | Fault |
|---|---|
| `test_fragment_that_only_the_queue_preserved_fails_the_scenario` | Storage is paused for 3 s of a look-back with 2 s of headroom: -1.01 s. |
| `test_compound_fault_loses_nothing[kill_owner_while_all_disks_are_slow]` | Appends take up to 4 s, and a look-back has as little as 2.5 s: down to -1.79 s in 40 seeds of the segment log. |
| `test_syncs_of_7_s_on_every_disk_move_and_lose_nothing` | An append waits for two syncs of 7 s. |
| `test_storage_syncs_of_7_s_for_40_s_move_no_slot_and_keep_the_end_of_the_run` | The same on a real cluster. |

## The late alert's test needs CPU time

`test_alert_that_reaches_further_back_than_its_predecessor_is_late_only_beyond_the_ring` leaves the cluster a tenth of the ring, 1 s, to save the oldest timely ticks of
24 slots. Its 36 MB of look-back fit into the writers' windows at once, and keep three cores busy for about 0.5 s. With busy loops on those three cores:

| Busy loops | Least headroom | With the attempt below |
|---|---|---|
| 0 | 0.43, 0.48, 0.52 s | 0.63 s |
| 3 | 0.12 s | |
| 6 | -0.41 s | -0.21, -0.06 s |
| 12 | -0.31 s | -0.86 s |

No trial lost a timely tick, because every first read came within 0.8 s. Only the acknowledgements were late. The attempt kept a log from reading ticks with ample headroom
while it held expiring ones. It gained too little, and would not apply at the detector's rates, so it was dropped. The test is unchanged, and needs about half of its three cores.
