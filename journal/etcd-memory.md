# etcd's memory

## Problem

In chaos trials on `lab`, an etcd process grew by 65 to 90 MiB, to about 190 MiB. The limit is 64 MiB (`chaos.md`).

## Cause

Three members of etcd 3.4.16 took 20 commits a second for 200 s, with one watch: mostly 12 keys of 900 bytes, a quarter
with one key, and 600 keys every 10 s. That load is an estimate of `lab`'s, and gave the same growth. There are two parts:

- The mapped database reached 64 MiB. With a retention of 120 s, it holds up to 240 s of history.
- Anonymous memory reached 134 MiB. The live heap grew from 22 to 76 MiB, about the size of the Raft entries written, and
  Go collects only at twice the live heap.

## Options

Growth is computed as in the chaos check. Ranges are over the members. The load average was 100 to 700 on 32 cores, and
the rows of each round ran at the same time.

| Round | Setting | Growth (MiB) | Final (MiB) | Median commit of 1, 12 and 600 keys (ms) |
|---|---|---|---|---|
| 1 | Before | 79 to 84 | 212 to 229 | 4.8, 5.6, 29 |
| 1 | `snapshot-count` 500 | 74 to 83 | 212 to 235 | 5.0, 5.9, 33 |
| 1 | `GOGC` 50 | 67 to 70 | 182 to 190 | 5.1, 5.8, 28 |
| 1 | `GOGC` 25 | 63 to 66 | 165 to 173 | 5.1, 5.8, 31 |
| 1 | Retention 30 s | 53 to 58 | 173 to 185 | 5.0, 5.8, 28 |
| 2 | Before | 76 to 85 | 212 to 224 | 5.3, 6.4, 28 |
| 2 | `GOGC` 25, retention 60 s | 56 to 58 | 145 to 153 | 5.3, 6.3, 37 |
| 2 | `GOGC` 25, retention 30 s (chosen) | 39 to 41 | 124 to 133 | 5.7, 6.6, 41 |

`snapshot-count` was the wrong guess: 3.4 keeps 5,000 entries behind every snapshot and has no flag for that. With the
chosen setting the database stays at 21 MiB, while the Raft log is still filling at the end of the trial.

## Cost

etcd used 6 to 9% more CPU time. In three alternating trials of 1,000 commits with 3 ms between them, the medians were:

| Setting | 1 key (ms) | 600 keys (ms) | CPU time (s) |
|---|---|---|---|
| Before | 4.2, 5.7, 4.5 | 25, 30, 26 | 13, 18, 15 |
| Chosen | 8.6, 5.3, 5.0 | 45, 32, 30 | 21, 21, 19 |

The load average rose to 550 during the first pair. So a small commit costs about 0.4 ms more, and one for all slots 2 to
20 ms more. A paged read now has 30 s before its revision can be compacted; 100,000 keys took 4.5 s and 500,000 took 23 s.

## Larger clusters still exceed the limit

`bench chaos` on `two-cells` grows etcd by about 100 MiB. One member of 3.4.16 was given entries of 16 kB, and then of 10 bytes:

| Entries so far | Last 5,500 entries (MiB) | Anonymous memory (MiB) |
|---|---|---|
| 2,000 large | 31 | 55 |
| 4,000 large | 62 | 94 |
| 6,000 to 12,000 large | 85 | 137 to 142 |
| And 12,000 small | 1 | 16 |

So it is no leak. etcd keeps its last 5,000 to 6,000 Raft entries whatever their size, at 1.6 times their bytes, and a trial ends while that
log is filling. Entries of about 11 kB would explain `two-cells`; their size there was not measured. 3.4 has no flag for the count.

The last row shows that padding the log with empty entries would pass the check. It took about 1 ms of CPU time per entry and member, and would add
about three commits to each real one, most of all during failovers. It was rejected, because the memory is bounded anyway. Smaller slot records and extent
pages would help, but change two formats. `test_large_commits_keep_a_member_within_the_growth_limit` in `tests/cluster/store/test_store_members.py` is an expected failure.

The loss index is not part of this. It is the only record of a lost tick (P1), so it [cannot be pruned](bugs/loss-index-grows-without-limit.md).

**Later:** [learners, founders and memory](etcd-learners-and-founders.md) says how the tests now judge this growth.
