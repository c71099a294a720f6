# Full CI runs

Each row is one run of `.ci/run` on the candidate for 0.4.0. [Flaky tests](flaky-tests.md) has the causes of the tests that failed now and then.

## Before the candidate's history was lost

These are known only from notes, which omit some runs. Their commits no longer exist. Two earlier submissions failed too.

| Commit | Duration | Failures and causes |
|---|---|---|
| 06c80312 | Unknown | Two simulation tests, a test of slow links beside two others on one disk, and a test that shared its cores |
| c2059ede | 2,086 s | `test_followers_leave_an_api_server…`: a new forwarding delay of 1 s |
| The third submission | 2,057 s | `lab/test_feared_failures.py` counted every writer's stale writes. |
| 9dafdb37 | 44 min on 28 cores | None |
| 304bd79e | 36 min | A console test met a true `storage_slow` alarm from the machine's disk. |
| The fourth submission | 2,124 s | `test_lost_quorum_comes_before…` took `healthy` for settled leases, and the matrix's `corrupt-disk-archiver-run` did not wait for the repair. |

## Since then

Each ran on a fresh clone, on 32 cores.

| Commit | Duration | Failures and causes |
|---|---|---|
| bc641a0c | 2,384 s | `test_starved_controller_borrows_disks…` lost data, because [nodesets were renewed too late](bugs/nodesets-gain-room-too-late.md). The system was fixed. |
| f854d79f | 2,474 s | None |

## The main job

`runctl bench rack-loss --profile lab --set dump.duration_s=20` took turns between 0.3.1 and commit f854d79f, with seeds 861 to 863, on a 32-core AMD EPYC virtual machine.
No trial lost data, moved a healthy slot or failed its audit. The host withheld 11 to 22% of the CPU time, so the times are noisy. Promotions were later and more cores were used than with 0.3.1, in each pair.

| Figure | f854d79f | 0.3.1 |
|---|---|---|
| Peak unsaved age, s | 2.61, 0.66, 2.26 | 1.94, 2.04, 1.94 |
| Least ring headroom, s | 3.01, 9.32, 3.16 | 3.28, 7.94, 3.62 |
| Standbys promoted, s | 7.14, 5.16, 5.94 | 3.63, 3.66, 3.85 |
| Duplicates | 11.6, 3.4, 6.7% | 2.7, 4.0, 1.7% |
| `cluster_cores` | 18.8, 18.0, 19.5 | 16.3, 17.7, 15.7 |
