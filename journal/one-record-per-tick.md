# One record for each tick

Exactly one extent, file or loss accounts for each tick, and everything else is derived from those. Four bugs came from short lists of exceptions to that.

## Archive files that share ticks

**Problem.** A disk that returns after its ticks were archived again leaves two files for them. `restored_ranges` told readers which to prefer, but
`download` copied fragments twice, a release of the older file made its ticks read as lost again, and a replaced file kept its disk space for good, because
nothing could show that it was safe to delete.

| Option | Result |
|---|---|
| Merge each pair into one file | Rejected on paper. A file has one range for each log, and the union of two files need not be contiguous. Chains of overlaps would also grow one file without limit. |
| Store a state `superseded`, and the names of a file's sources | Rejected on paper. The catalogue is rebuilt from manifests after a loss of etcd, so this would be one more list that can be forgotten. |
| Let the rewrite read through `LocateArchivedTick`, as `export` does | Rejected on paper. That prefers a file only where the loss index had a loss, so a fragment beside a `not_requested` record would be deleted. |
| Derive everything from the files' own gap records | Chosen. It stores no new field. |

**Rule.** A fragment is better than a loss, and a loss is better than `not_requested`. A file is withdrawn once protected or released files have all its ticks, and no listed file
has a worse record for one. Otherwise the part of it that no newer file has is rewritten, with the best record of each tick. The result is an ordinary file of at most its source's range, so a partial
write, a crash and a new term need no handling of their own. `overlap_planning.py` has the decisions, and `overlaps.py` the calls.

**What failed.** A property test resolves up to four random files and requires each fragment once. The first design failed it twice in 3,000 examples each, and one fixed example:

- The catalogue's search for overlaps assumed that files tile each log, and stopped at the first that reached the end. With three files it missed the rewritten one, and rewrote forever. The index is now by
  length class, and exact.
- Only fragments took precedence. A loss record beside a newer `not_requested` record then had no file to move to.
- `not_requested` records at the start of a file account for nothing, because an earlier installation's files override them. A fragment under those of a newer file was left out of the rewrite.

A rewritten file's name extends its source's. With the current term in front it would count as older than the files of an earlier installation, whose terms are higher.

**Tests.** `tests/unit/controller/test_archive_rewrites.py`, and `tests/cluster/store/test_returned_archive.py`, which downloads the run afterwards.

**Cost.** Each term searches the catalogue for overlaps once, in the background. That was not measured on a large catalogue. `restored_ranges` and `was_duplicate` stay: readers need the first until
the rewrite, and a forced release can still set the second.

## A late dump that looked complete

**Problem.** A slot's record lists its last eight skipped ranges, and only a request for one of those became a loss. In the simulation, an alert that was recorded after eleven
drills gave a settled dump without a gap, although half a second of it was in no log.

| Option | Result |
|---|---|
| A longer list, or one key for each skipped range | Rejected on paper. Any length has the same limit, and 1,200 keys for each run would stay in etcd for good. |
| Record every trimmed tick of such a dump as lost, and let the files cancel that | Rejected on paper. It raises a false alarm, and released ticks would stay lost. |
| Let the run controller index the losses from the files, as in a recovery | Rejected on paper. The dump's settlement and its alarm come from the cell's summary, which would race with that commit. |
| Derive the skipped ticks in the cell, and ask the archive only for trimmed ones | Chosen. The cell stays the only source of a live dump's losses, reasons and alarm. |

A final tick without an extent or a loss was skipped (`log/skipped.py`). Below the trim the extents are gone, so the cell puts a question into its archive plan, and does not settle
the dump until the run controller has answered from the files' gap records. The log's new `forgotten_tick` bounds both. Without it, every dump whose start is trimmed before its
end would wait for the archivers, and every decision would iterate over the open run's extents.

`LogState.skipped` stays, as a cache: it lets an ordinary late alert settle while the surface link is down.

**Tests.** `test_dump_that_no_writer_knew_lists_losses_that_the_log_has_forgotten` failed before the fix, without archivers, with answering ones and with silent ones.

**Limit.** A release record of 0.3.0 has no gap records, so its skipped ticks read as released.
