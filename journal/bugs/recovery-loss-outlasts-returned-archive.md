# A loss that a recovery recorded outlasted the return of the archive

**Found by** an independent model tester of the fixes to recovery and the archive.

**Symptom.** The storage disks had been replaced since a dump's trim, and etcd was lost. Its archivers were declared lost, or their `manifests` were unmounted.
The dump stayed `ring_overrun` after its intact files had returned.

**Cause.** Nothing showed the trim, so the rebuilt log committed a loss. That is final, and is archived as gap records.

**Fix.** Removing such losses later was rejected at first: it would need a second writer of the loss index, and a choice between two files for each tick. Instead, the
recovery does not commit them. A settled record's losses were in the loss index, so an unexplained hole in it, before the log's first data, was most likely
trimmed. It is trimmed again, and the run controller lists it as `storage_lost` without a file, which a returning file cancels. While an archiver
is declared lost, the same applies to open runs and to holes that a declaration of storage explains. Two more cases of the kind came from reading:

- A returned file cancelled a loss without adding the losses that it lists itself, so an incomplete dump became complete. They are now indexed first.
- A returned file did not cancel the loss of another file with the same ticks. It now does if it covers all of them.

The losses that this does not prevent are [cancelled afterwards](returned-file-cancels-no-indexed-loss.md).

**Test.** The two `*_when_they_return` in `tests/cluster/store/test_archive_recovery.py`, `tests/unit/log/test_forgotten_trims.py`, and those of returned files in
`tests/unit/controller/test_archive_recovery.py`.

**Cost.** A real loss at the start of a log, whose reason was forgotten with the loss index, is `storage_lost` instead of `ring_overrun`. Both are guesses.
Cancelling a loss reads the file's gap tables once.

The guess of a reason has since been fixed by [the rule that a reason needs evidence](../loss-reasons-need-evidence.md).
