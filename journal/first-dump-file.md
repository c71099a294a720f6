# A dump's first archive file

**Problem.** On `small`, a dump's first archive file came 88 s after the alert. The target is 25 s, at no cost in ring headroom.

## The wrong guess

The delay was blamed on the hole before the dump. An alert can reach 65 s back (`find_requestable_tick`), and archiving stops at the final tick (F8).
The plan was therefore to archive beyond the final tick. That needs a new F8, and a file's epochs could have fallen below those of a look-back that fills the hole later.

One trial with `file_duration_s=5` disproved it: the final tick passed the hole 6.1 s after the alert, and the first file came at 10.0 s. A hole also closes when it has left the
ring, because no alert can fill it then, and the ring is always shorter than the longest look-back. A later alert gets `alert_late` for those ticks, as it always did.

The 88 s were 56 s until a file of 60 s was due, and about 30 s to write its 300 MB at the 10 MB/s to which archivers slow during a dump.
So only the planning changed. F5 to F8, and the conditions of a trim, are as they were.

## Options

| Option | Result |
|---|---|
| Archive beyond the final tick | Not built. It could gain the 5 s of the hole at most. |
| Files of 5 s throughout | The first file came at 10.0 s, but a dump has 21 files instead of 2, each with a commit of every log. |
| A higher rate limit for the first file | Not built. It competes with the look-back, which has the least headroom. |
| Boundaries at 1, 2, 4, 8, 16 and 32 s, then every `file_duration_s` | Chosen. Six more files per dump. |

The first boundary is at 1 s because the rate limit is a tenth of the capture rate at most, so on a large cluster each second of data takes 10 s to write.
For the same reason, a dump's later file is not started while an earlier one is being written under that limit. Otherwise all idle archivers would share it.
Only a unit test covers that order: its gain has not been measured separately.

The existing rule for remainders keeps a dump of up to 7 s in one file. It also lets the first file be up to 7 s long if another window begins that soon.

## Measured

`python -m runctl.sim.bench.archive --case first-file`: `small` in a run, with the default dump, on four cores of a busy machine. Times are seconds from the alert.

| | First file | First 8 s of every slot | Minimum ring headroom | The same, for data after the alert |
|---|---|---|---|---|
| Before, two trials | 88.4, 87.5 | 90.1, 89.1 | 4.59, 4.72 | 9.37, 8.94 |
| After, four trials | 8.1, 7.2, 6.8, 7.0 | 12.9, 11.9, 15.6, 11.5 | 4.72, 4.71, 4.69, 4.74 | 8.82, 9.24, 9.04, 8.86 |

The first of the four had no rule for the order of files. The last trials of both rows ran at the same time. The machine's other load differed between the rest, so the last column neither shows nor excludes a small cost. `lab` (`--case first-file-lab`) has not been measured.

The minimum headroom is that of the look-back's first fragment, which is saved before any file can be written.

The simulation ran 450 new seeds with files of 6 s, a fifth of them with the mixture `alerts`, and none failed. Scripts in `test_first_dump_files.py` cover an alert
that fills the hole while the first file is due, and one that reaches before a file that exists.

## Costs

- The first file is due at once, so the cell awaits the hole from the alert on. `test_work_budget.py` showed 68 log decisions for 12 slots, against a budget of 54.
  The reconciler decided as soon as the hole had left the ring by its own clock, but the hole closes only when the writers' reports show that too, so three decisions
  per slot changed nothing. It now waits for the reports, and the hole closes at the same moment.
- While a file awaits its final tick, the cell's other files wait too (`FinalityGate`). That is now `ring_depth_s` minus `pretrigger_s` in every long dump, as it was in short ones.
- The hole's fence and commit come earlier. On simulated links that carry 83% of the offered rate, 22 seeds saved 511 MB/s on average with the early wait, and 518 MB/s without.
  Single seeds range from 453 to 579 MB/s, so that difference is not significant. A cell plans no early file while no archiver is available, since it would gain nothing.
- Dumps are archived in order, so the backlog of an earlier dump or drill delays the first file of the next.
