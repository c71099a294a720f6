# One bad sector failed a storage node at every start

**Found by** a model reviewer, by reading. A unit test with a failing block confirmed it; it was not shown on a real disk.

**Symptom.** After a restart, a node with one unreadable block in a log file without an index reported a failed disk, and served nothing of that file or of later ones.

**Cause.** The scan read the whole file in one call.

**Fix.** After an error, the scan halves the read down to single blocks, and takes an unreadable one as zeros, which the format treats as damage. If the whole file or more than 16 blocks are
unreadable, the disk fails as before. Otherwise an error that passes could make the file seem empty, and it would be deleted. For the same reason, the rebuilding of a damaged index still reads all or nothing.

**Test.** `tests/unit/storage/test_bad_sectors.py`.

**Cost.** None without an error.
