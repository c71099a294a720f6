# A file whose name was reused was deleted as a surplus copy

**Found by** an independent model tester of the archive's fixes, on a real cluster.

**Symptom.** A new installation took a run while both holders of an old file were off, and its file got the same name. When they returned, both old copies were
deleted, without an event.

**Cause.** Copies were matched with the catalogue by name alone. Every copy beyond `replica_count` was surplus, whatever its SHA-256. A release or withdrawal of the
name would have deleted it too. [Names now differ](new-installation-repeats-file-names.md), but archives of release 0.3.0 can already have such pairs.

**Fix.** A published copy with another SHA-256 is another file if its ranges differ, or if it passes a check against its own manifest. Its archiver appends a part of that
SHA-256 to its name, and it is then catalogued like any returning file. A drain counts it as a file of its own, and so do the release logs.
[Another fix](new-installation-hides-old-data.md) keeps it readable.

**Test.** `tests/unit/controller/test_archive_name_conflicts.py`.

**Cost.** A renamed file loses the off-site mark that a backup has for it.
