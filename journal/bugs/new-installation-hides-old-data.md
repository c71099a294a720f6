# A new installation's `not_requested` records hid the data of the old archive

**Found by** an independent model tester of the archive's fixes, on a real cluster.

**Symptom.** A new installation took a run before the backup was restored. An old run that had been released, or whose archivers' volumes were mounted only
after that run, became `ring_overrun` for good. Its intact files stayed out of the catalogue, so a drain would have given them up.

**Cause.** A new installation archives each log from tick 0, except for the ticks that the catalogue has. So a new file listed the old run's ticks as
`not_requested`. Files were compared only by their ranges, so the old file counted as replaced. The restore then found a run that had requested those ticks.

**Fix.** The records before a file's `start_tick` replace no data. A returning file is catalogued in spite of them. Where a stored or released file has data in
them, a reader gets that file or its release, and no loss is indexed (`controller/run/archive/earlier_files.py`).

Keeping the new installation from archiving those ticks was rejected, because it cannot know of absent files.

A loss that a restore has indexed while the old files were still absent is [cancelled when they return](returned-file-cancels-no-indexed-loss.md).

**Test.** `tests/unit/controller/test_earlier_installation.py`.

**Cost.** Each lookup of an archived tick also searches the neighbouring files. It was not measured.
