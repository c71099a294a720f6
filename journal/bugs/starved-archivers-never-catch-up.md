# Archivers that are all short of CPU time never catch up (open)

**Found by** the soak test, on 2 cores of a busy machine.

**Symptom.** The backlog of a link cut does not shrink, storage fills, and the run loses data as `storage_full`.

**Cause.** Archiving is slower than capture. On 2 cores of their own, `test_soak.py` passed, also beside two busy loops. On one core it fails. There, the two archivers got 3 to 6%
of the core together, and the controllers, readout and storage about 70%. With `slow-cpu` at 1% on both archivers, the run loses data within 30 s.

**Fix.** None. The attempt was to run archivers at niceness 0 instead of 10:

| Trial | Niceness 10 | Niceness 0 |
|---|---|---|
| The soak on 2 cores, without and with busy loops | 2 of 2 passed | 2 of 2 passed |
| The soak on 1 core, without and with a busy loop | 0 of 2 | 0 of 2 |
| Loss on 1 core in about 50 s with a 6 s link cut, one trial | 144 slot-s | 25 slot-s |

It was not kept: the loss remains, and the machine schedules each simulated server as a group, so that niceness should matter little and one trial proves no gain. While all archivers are
slower than capture, only deleting unarchived data would make room. [One slow archiver](slow-archiver-stops-trims.md) is bypassed.

A later trial looked for wasted work, with that test's load of 2 MB/s and two archivers, once each for 40 s:

| Archivers' CPU share | CPU time of both | Catalogued copies | Per CPU-second |
|---|---|---|---|
| Unlimited | 5.23 s | 156 MB | 30 MB |
| 1% each | 1.01 s | 24 MB | 24 MB |

Idle archivers use about 0.3 s of that, and files in progress are not counted. No file was withdrawn, and neither archiver logged a failed task. So no work is wasted:
this load needs 12% of a core, and gets 2.5%. `storage_filling` and `storage_reserve` were raised and health was `at_risk` after 10 s. The first loss was listed after 25 s.

**Test.** `test_run_loses_nothing_while_all_archivers_are_short_of_cpu_time` is expected to fail.

**Cost.** None.
