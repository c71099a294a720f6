# Releasing a drill made a later dump unexportable

**Found by** an independent model tester of the archive.

**Symptom.** A drill was archived late, so its last file also held the `not_requested` ticks after it. A late alert's dump began in those. After `release` of the drill,
`export` of the dump was refused as released.

**Cause.** A file was matched with runs and dumps by the bounds of its data, which omit those records. So was the hold for a late alert's look-back.

**Fix.** Both use the end of the file's ranges. The file is kept as one that also holds the dump, and `get files` and `download` include it. The records before a file's data
still do not count: the first file of a slot that was excluded from earlier runs would belong to all of them.

**Test.** The last two of `tests/unit/controller/test_archive_overlaps.py`. The tester's script now stops at its `release`, which is refused for that reason.

**Cost.** Such a file of the drill stays until the dump is released too.
