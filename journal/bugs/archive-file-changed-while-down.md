# An archive file that changed while its archiver was down counted as a copy

**Found by** a model tester, who truncated a dump's file during a power loss.

**Symptom.** The empty file was listed as a copy and health was `healthy`. One wiped disk then lost part of the dump.

**Cause.** A start took each file's present modification time as the verified one, and compared no size. Only the scrub, at 20 MB/s, would have
found the damage.

**Fix.** A file whose size differs from its manifest's does not count until it has been read, at a start and when it returns. A file that is newer
than its manifest, whose modification time is that of the latest check, is read at once and at full speed.

**Rejected.** Not counting the newer file until it is read. After an archive was moved without its times, all its data would be `pending` for hours.
The change time would also catch a forged modification time, but the rename that publishes a file sets it, so an upgrade would reread everything.

**Test.** The first three of `tests/unit/archive/test_stored_bytes.py`, which fail without the fix.

**Cost.** Two more `stat` calls per file at a start. Damage that keeps both size and time is still left to the scrub.

A model tester then truncated a copy while its archiver ran, and kept the modification time. The first fix compared sizes only at a start and when a file returns.
The watch of the directory now compares them too.
