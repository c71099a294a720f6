# Checks before 0.4.0: upgrades, installations, an hour of runs, and new seeds

All ran on one machine of 32 cores, beside other tests, with Python 3.11.7 and etcd 3.4.16. Each ran once for each commit that is named.

## Stored data of earlier releases

`tests/cluster/upgrade` uses samples of four slots, without etcd's own files. This check used each release's whole `small` cluster, with etcd's directories, the credentials and the agents' caches.

1. The old release, in its own environment, takes two runs with a dump each. In each, a rack loses power for 3 s and a module's front-end is down for 0.5 s.
2. Run 1 and dump 1 are archived, and run 1 is marked as copied, except in 53c6a88, which has no such command. Paused archivers leave run 2 and dump 2 underground.
3. After an exclusion, a note, a token and a backup, every server loses power, and its directory is copied. The old release then restarts, and gives the expected replies and exports.
4. The new programs boot on the copies, at the same paths and with no `apply`. Run 2 and dump 2 are compared while the archivers are off.
5. The archivers start and clear the backlog, and the old backup is restored. Everything is compared, and a third run must lose nothing.

The comparison has every old field of `get runs`, `dumps`, `gaps`, `files`, `exclusions` and `tokens`, of `logbook` and of `verify`. For the exports, it has each fragment's ticks, size, checksum and epoch, each gap, and the payload's SHA-256.

| Old release | On 7c56ee19: fragments, MB | On f0b42fd8: fragments, MB | Differences |
|---|---|---|---|
| 53c6a88 | 75,330, 144 | 74,816, 146 | 0 in both |
| 52dfffc | 81,484, 149 | 81,718, 150 | 0 in both |
| eb3f2df | 82,232, 148 | 82,306, 147 | 0 in both |
| 21c2ec3b | 82,118, 148 | 82,132, 147 | 0 in both |

Each trial had 48 gaps. The script failed twice before that. The simulator refuses to boot on existing server directories, so they are now filled after an empty boot. And the first list of files was taken while the archivers were paused, so only its `copies` differed.

## Installations

Each had a new environment and an empty cache of runctl, and was held to 2 cores. Dependencies were not pinned.

```sh
git clone file://$REPOSITORY clone && git -C clone checkout $COMMIT
make -C clone demo      # `make test` had a clone of its own

python3 -m venv environment && environment/bin/pip wheel --no-deps -w dist ./clone && rm -rf clone
environment/bin/pip install dist/*.whl && environment/bin/runctl demo

python3 -m venv environment && environment/bin/pip install git+file://$REPOSITORY@$COMMIT
environment/bin/runctl demo
```

| Check | On 7c56ee19 | On f0b42fd8 |
|---|---|---|
| `make demo`, with the installation | Passed in 66 s | Passed in 94 s |
| `make test` | 3,400 passed and 11 failed as expected, in 614 s | **1 failed**, 3,410 passed and 13 failed as expected, in 638 s |
| The demo from a wheel | Passed in 30 s | Passed in 35 s |
| The demo from a git URL | Passed in 32 s | Passed in 40 s |

**The failure** was `test_silently_lost_rack_loses_nothing_and_moves_each_orphan_once`, which requires every orphan to move within 4 s of a rack's power loss. Four slots moved after 3.60 s, and the other two after 4.07 s.
The two cores had little or no idle time. The active cell controller reported that it was starved 0.5 s after the fault, and its successor took over after 1.0 s, which is the test's whole margin.
Standbys had resumed capture before the moves, and no writer's logged unsaved age exceeded 1.9 s. The test stopped before its audit. It was neither changed nor repeated, and whether other processes used those cores is not known.

## An hour of runs, triggers and dumps

On 391aa2a7, `small` took 15 runs of 4 minutes on 4 cores, with fragments of 1 ms and no injected fault. Each had a dump of 100 s, and about 19 triggers per second, a quarter of them on all slots.
While the next ran, each was verified and its records were compared with the accepted IDs. All but the last were then archived, audited, marked as copied and released. The directory peaked at 2.7 GiB.

**Nothing was lost.** The runs and dumps have no gap, and the 14 audits found no violation. The 67,240 accepted triggers have one complete record each, numbered without a hole. 20 were refused as `no_run`, in an hour with seven stops and starts.
No process restarted. In the fifth minute, etcd lost its quorum briefly, all storage disks were reported as slow, and the run controller changed three times. Other tests shared the disk, but the cause was not established.

Resident memory was sampled every 10 s. The table compares each process's medians of minutes 20 to 28 and 52 to 60, in MiB.

| Kind | Processes | Mean before and after | Largest growth | Peak in the hour |
|---|---|---|---|---|
| etcd | 3 | 58.2, 68.2 | 10.1 | 74 |
| API server | 3 | 120.3, 125.9 | 6.6 | 267 |
| Controller | 6 | 70.1, 71.7 | 4.1 | 80 |
| Auxiliary processes, such as etcd's supervisors | 54 | 42.3, 42.4 | 2.3 | 70 |
| Front-end | 2 | 52.9, 53.1 | 0.4 | 54 |
| Storage node | 8 | 51.9, 52.0 | 0.3 | 71 |
| Agent | 14 | 49.3, 49.4 | 0.1 | 50 |
| Readout | 12 | 46.7, 46.7 | 0.0 | 52 |
| Declared process | 3 | 40.7, 40.7 | 0.0 | 41 |
| Archiver | 2 | 91.2, 86.7 | -3.6 | 192 |

etcd's database was 1.8 MiB after 4 minutes and 1.9 MiB at the end, with 1,218 keys at revision 8,043. No process gained more than two descriptors.

In steps of 8 minutes, the largest etcd had 52, 58, 63, 68, 71, 72 and 73 MiB, which fits [the filling of its Raft log](memory-growth.md#bursts-on-lab).
The largest API server had 118, 121, 123, 126, 127, 127 and 129, and the largest controller went from 73 to 78. An hour does not show whether those two level off.

## New simulation seeds

On 391aa2a7, **2 of 5,000 seeds failed.** The default mixture had 1,252, and each of these had 312 or 313: the eight mechanisms, `archive`, `archive-long-files`, `two-racks` and `restarts`.
They are the first seeds of each thousand from 8,300,000 to 8,315,000. An earlier trial on 7c56ee19 had the same proportions, and 1 of its 2,432 seeds from 8,200,000 failed.

| Seed and mixture | Failure | Cause |
|---|---|---|
| 8309010 `succession` | A released file is recorded as `storage_lost` for 1.1 s. | [The product](bugs/released-ticks-return.md#a-false-storage_lost). Open. |
| 8207019 `repair`, on both commits | A listed file has the ticks of a released one. | [The product](bugs/released-ticks-return.md#a-duplicate-of-a-released-file). Open. |
| 8311257 `fencing` | An extent lists five replicas instead of three, 15 s after the faults. | The oracle |

In the third, the extent is wholly trimmed, so the archive has its data. Repair dropped the surplus replicas of a longer extent's untrimmed part, which split it, just after the commit that removes trimmed extents.
The trimmed part then waits for the slot's next commit, and no run was open. `list_unrepaired_extents` excuses the missing data of trimmed ticks, but still counts their replicas.
When it skips wholly trimmed extents, the seed passes, with all 1,118 fragments archived. The oracle was left unchanged.

## Full test runs

| Commit | Cores | Duration | Result |
|---|---|---|---|
| 773d5158, the extended tests only | 16, on a busy machine | 45 min | One failure, while another program exhausted the machine's memory |
| 9dafdb37 | 28 | 44 min | Passed |
| 304bd79e, with the release's source | 32 | 36 min | [One failure](bugs/slow-disk-alarm-before-a-fault.md), of a test that was then corrected |

## Reproduction scripts

On the source of 304bd79e, 39 of the 111 scripts ran, for lack of time, and 37 hold. They include the five on capture without a control plane.
`record/next_with_configure_is_unconfirmed` reports its bug: `run next` got status 200 where the script expects 504. Nothing was lost, so the window may have reached the writers by another path. That was not traced.
`cells/powered_off_cell_suppresses_alarms` reports its bug too: an alarm that was acknowledged 6 s after one outage was still acknowledged in the next, with no new announcement. It ran once, on four cores, and was not traced either.
