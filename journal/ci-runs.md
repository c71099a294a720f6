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
