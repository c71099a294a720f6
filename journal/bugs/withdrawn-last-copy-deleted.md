# The last intact copy of a dump's ticks was deleted after a withdrawal

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** A file was withdrawn while its only holder was off. The holder returned, and storage disks were wiped and declared lost before the ticks were archived again.
They became `storage_lost` for good, and after the trim the intact file was deleted.

**Cause.** A trim was taken as proof that the fragments had been archived again, although the new file had only gap records. Nothing ever made a withdrawn file stored again.

**Fix.** A withdrawn file that has a copy is compared with the loss index [like a returned one](returned-file-cancels-no-indexed-loss.md), every 5 s and once more after its trim.
If it has fragments of lost ticks, it is stored again, and the loss is cancelled. A copy that may be intact is deleted only after the last comparison has found none.

A second model tester showed that this was incomplete: the replacement itself can lose its copies after the trim. The deletion now also needs `replica_count` answering copies of every
replacement, or its release. If one has no usable copy, the withdrawn file is catalogued again. A lost file that an operator has given up is still deleted.

**Test.** `test_withdrawn_file_is_deleted_only_if_none_of_its_fragments_was_recorded_as_lost` and the next two.

**Cost.** The loss is reported, with its alarm, until the file's ticks are trimmed. An unreadable copy of a withdrawn file that overlaps any loss stays on its disk.
