# Health stayed `healthy` after `replica_count` rose

**Found by:** a model tester, once. Health was `healthy` with two copies of three, the condition came 0.3 to 4.4 s late, and two wiped disks lost 1.8 s of data.

**Cause:** five places took evidence for the old configuration as evidence for the new one.

| Place | Until | Fix |
|---|---|---|
| Leases with the old count, whose extents are not committed | They were fenced and dropped | Such a lease raises `storage_copy_missing`. |
| Committed extents whose two replicas work | A repair pass had all inventories | Too few failure domains raise it at once, even before the queued check of the copysets. |
| A cell's summary from before the `apply`, after a wait of 1.25 s | The cell saw the change | It raises `controller_behind`, as `at_risk`. |
| A run controller that has not seen the `apply` | It saw the change | The request names the generation. The controller waits for it, or raises the same condition. |
| The API server's cached report | It was one progress interval old | A new generation discards it. |

The last two were missed at first. A script on separate processes still got three false answers in the first 0.1 s, where the unchanged code had given nine in 0.3 s. With all five fixes it got none, in 2 of 2 trials. The delay of 4.4 s was not reproduced there.

Health refers to the `generation` in the same reply. An API server whose own watch lags still shows the previous one.

**Tests:** `tests/simulation/test_raised_replica_count.py`, and `test_health_is_fetched_again_after_an_apply` in `tests/unit/api/test_status.py`. Each case failed without its fix.

**Cost:** each summary scans the cell's leases, and each API server asks for the health once more after an `apply`.

**Open for archived data.** A model tester raised `replica_count` to 3 beside archive files with two copies, and health was `healthy` for 0.3 to 0.4 s in 2 of 2 trials. By reading,
`ArchiveHealth` uses the shortages of the previous pass, which runs once a second. It has no expected failure yet.
