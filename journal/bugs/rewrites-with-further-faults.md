# Rewritten archive files, with a rollback, a release or a second loss

The rewrite of overlapping files held on a real `small` cluster: every export during it was right, and `download` had each fragment once
afterwards. Three bugs appeared when something else happened around it. All trials begin alike. One archiver has the only copies of
three runs and a dump, and loses its volume. Four storage disks are wiped and declared lost, so the data is archived again with
`storage_lost` gaps. Then the volume returns, and its files cancel those losses.

## A rollback to before the rewrite made intact data lost

etcd's disks were copied while the returned files were listed, and rolled back after the rewrite had deleted them. All 111
slot-seconds of a run then exported as `storage_lost`, although the rewritten file was intact on both archivers. The alarm
advised a release, which makes a loss permanent. The overlap lasts seconds, but release 0.3.1 never ended it, so any etcd disk from before
an upgrade can have it.

A recovery withdraws a listed file without a copy if other files have its ticks. It exempted every file with `restored_ranges`,
because the others had only gap records there. That stopped being true with the rewrites.

| Option | Result |
|---|---|
| Drop the exemption | A destroyed file's restored ticks would read as gaps that `get gaps` omits. |
| Trust any rewritten file that covers the ticks | A rewrite from a third file can still have gaps there. A test has that case. |
| Read the other files' gap records (chosen) | Exact. It costs one call for each overlapping file, and only for a file that has restored ranges and no copy. |

## The loss of one overlapping file hid the ticks of the other

A disk that was away once can fail again before its files are copied. A file's loss covered all its ticks, and readers trust a loss
more than a file. So the ticks that the other file had all along became `storage_lost` too. Release 0.3.1 has the same code.

The loss now omits the ticks of the other listed files, except the lost file's restored ranges, and readers get a lost file last. If the
other file is lost later, its own loss covers the rest. Withdrawing the lost file instead would have made the loss final, although the disk may return again.

## A release deleted restored fragments that nobody had copied

`release` asks for marks on a run once one of its listed files has one. The copied files, which had the gaps, left the catalogue with their
marks when they were released or rewritten. `release --run` then accepted the returned files, with 438 and 1,224 fragments that were on no tape.

| Option | Result |
|---|---|
| Pass the mark on to the rewritten file | It would claim a copy that does not exist. |
| Store for each run that it was once marked | It needs a new stored field and its recovery, and misses a download without a mark. |
| Require a mark on each file that was rewritten or has restored ranges (chosen) | No new state. These files are rare, and `--force` remains. |

## Wrong guesses

A rollback seemed likely to relist the file that has the gaps, but the recovery already withdraws that one. A `declare-lost` seemed
to be forgotten in one trial. It had skipped the ticks that a silent archiver's file held, as it should, and status asked for another once that file was withdrawn.

The tests are in `tests/unit/controller/test_archive_rewrites.py`.
