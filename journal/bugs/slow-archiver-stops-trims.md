# One slow archiver of three stopped all trims

**Found by** an independent model tester of the archive.

**Symptom.** With one archiver's disk at 10 kB/s, underground storage filled and the run lost hundreds of slot-seconds, while two archivers were idle.

**Cause.** A task had no deadline. Its ticks were not planned again, and a running copy excluded another. A trim stops at the first tick without its copies.

**Fix.** A task is overdue after 5 s plus the time of four files at its rate limit, and its work is then given out again. It is not cancelled: a thread in a
hung sync cannot be, and the catalogue already discards whichever file is staged second. Work is repeated only while `replica_count` archivers are not slow, so
a shortage of CPU time or of link bandwidth adds none. In the tester's trial, nothing is lost in 130 s and 41 of 41 files have both copies.

Three other ways to hold up trims were found by reading:

- A dead holder of an untrimmed file was awaited for 5 minutes. It now gets 10 s.
- A copy whose publication hangs counted for as long as its archiver was current. It also gets 10 s.
- A holder that answers polls but cannot serve its file was tried for ever. Sources now take turns, and an only copy is given up after three attempts.

Giving a file up deletes it, and relied on the trimmed ticks in etcd alone. Those are too low after a rollback, and say nothing of destroyed storage
nodes. It now needs every cell's statement that it is not rebuilding and that its data is readable, unless every archiver has reported the file as absent or damaged.

**Test.** `tests/cluster/archive/test_slow_archiver.py`, `tests/unit/controller/test_archive_stalls.py`.

**Cost.** A slow task's work is done twice, and an archiver's reboot can cause extra copies of the few untrimmed files. Neither was measured.
