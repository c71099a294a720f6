# Work that is in the history, but not in the tree

Commit 92e3722 has the following, and was taken out of the tree because the suite fails on it. To resume, revert the commit
'Withdraw the changes that fail the suite'. None of it has had an independent check, and `tests/lab` has not run on it.

- The direct path for transitions, and the handover from a starved controller (rows 59 to 61 and 64).
- Bounded log commits, linear range operations and the work queue (rows 63, 65, and part of 62).
- IDs of queued runs, and `--parameter` (most of rows 69 and 70).
- Rollouts that return to the last good version, dump events, and limits without cgroups (rows 75, 76, 82 and 83).
- Routing by progress, auxiliary writers, `slow-link` and `bench slow-server`.

## Failures on 92e3722

One run without `tests/lab`, on a loaded machine: 2,434 passed, and these failed.

- `tests/cluster/archive/test_reading.py::test_export_of_a_dump_in_progress_says_that_ticks_are_pending`
- `tests/cluster/processes/test_records.py::test_the_record_has_each_absence_and_each_generation`
- `tests/cluster/runs/test_faults.py::test_without_spare_capacity_runs_are_refused_and_the_gaps_are_exact`
- `tests/cluster/test_standby.py::test_owner_lost_before_the_death_of_its_standby_is_noticed_loses_nothing`
- `tests/cluster/test_standby.py::test_blackout_just_after_a_failover_without_a_control_plane_keeps_every_saved_tick`
- `tests/simulation/test_overload.py::test_standbys_relieve_a_slow_server_after_a_rack_loss`
- `tests/unit/storage/test_appends.py::test_stalled_disk_bounds_the_queue_and_still_accepts_probes_and_fences`

On 6d3fb80 the promise check also reported a follower's epoch as a violation of P1. Seed 3 of `tests.simulation.slow_scenario` lost
22 slot-s with routing by progress, against 13 on 0.2.0, and labelled one loss `frontend_down` although the front-end worked.

## Commits to cherry-pick after that

They are ancestors of main, so a merge would not apply them. Their own tests ran only in part. The range that ends at 738318d is
0.2.0 with the slow faults, as a baseline for benchmarks.

- 52dfffc..738318d: Add the slow-link fault and the slow-server benchmark
- 16ec221..b75447e: Add bulk repair, extent pages and daemon protocol version 2
- 40e9e4c..da936cb: Record control plane faults as such
- ab7b65f..6200edf: Check starts before outages, starvation and final epochs as a black box; Answer epoch checks in the storage service
- 87fee76..c87a050: List five nodes in a nodeset, and name bottlenecks in status
- cddc9a5..ac8538b: Rotate the installer's token, and refuse an early rotation phase; Keep the console's content in view, and its remedies usable; Name rejected keys, and document preconditions and parameters; Record the decisions on preconditions and rotations; Regenerate the command and API references
- 92e3722..8d9224a: Check an evicted writer's first reply to an alert
- cddc9a5..dfebb4f: Serve followers from the writers and from the rings; Leave an API server that serves live batches slowly; Inject bursts in chaos and require a dump of each; Test followers through outages, restarts and expired rings; Hook the follower service into the readout daemon and bursts into chaos; Describe live followers, and correct two test set-ups
- 7b818a4..deb389d: Keep unfinished, untested changes
- cddc9a5..617f8ce: Document the slow faults and the stricter audit; Test two seeded dumps with slow servers
