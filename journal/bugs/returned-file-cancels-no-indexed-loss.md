# A returned archive file did not cancel a loss in the loss index

**Found by** a model developer, as the remainder of [an earlier fix](recovery-loss-outlasts-returned-archive.md). It was then reproduced on a real cluster.

**Symptom.** etcd and the storage disks were lost while the archivers lacked their volumes. Ticks of an open run, ticks after stored data, and those of a run that was
restored on a new installation became `ring_overrun`. They stayed so after their intact files had returned.

**Cause.** Nothing distinguishes an unmounted volume from a wiped one, so the rebuilt log commits the loss, and a new file gets its gap records. The loss index only grew, and a
returning file counted as replaced.

**Fix.** Fragments in an intact file prove that their ticks are not lost, whatever recorded the loss. The run controller compares the index with the gap records of the files
that overlap it. A file that disproves a loss is read in full, and catalogued with those ticks as `restored_ranges`, in which readers prefer it. The loss leaves the index once
the ticks are trimmed (`controller/run/archive/disproved_losses.py`). Each term, recovery and restore repeats the comparison, because a controller's memory or a backup can bring the loss back.

Keeping such holes `pending` until they could be trimmed was rejected. With all archivers declared lost, no later loss of the log could have been committed.

**Test.** `tests/cluster/store/test_returned_archive.py` and `tests/unit/controller/test_disproved_losses.py`. Stored data before the hole is covered only by the latter.

**Cost.** Each term reads the loss index, and the gap records of every file that overlaps a loss, in the background. This was not measured. Files are immutable, so the newer
one keeps its gap records, and a `download` of both can have fragments twice. If only the older one is released, readers get those gap records again.
An expected failure in `tests/unit/controller/test_disproved_losses.py` shows the shared fragments. Each file has ticks that the other lacks, so a fix must write a third.

**Update.** [Files that share ticks are now rewritten, and replaced ones deleted](../one-record-per-tick.md).
