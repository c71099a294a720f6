# `release` gave up a file whose copies were only unreadable

**Found by** the [review of the archive](../evidence-review-archive.md). It was shown only in a unit test.

**Symptom.** While a permission error hid both copies of a file, `release` deleted them and made the file's `pending` ticks `storage_lost`.

**Cause.** Only the alarm distinguished an unreadable copy from a destroyed one.

**Fix.** Without `--force`, `release` refuses a file without a confirmed copy if one is unreadable, or if its ticks are `pending` while an archiver is silent.
A file whose copies are all absent or proven damaged needs no `--force`, as before.

**Test.** `test_file_whose_copies_cannot_be_checked_is_released_only_if_forced`.

**Cost.** A file on a bad sector needs `--force`.
