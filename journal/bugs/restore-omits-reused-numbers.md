# A restore omitted a real dump whose number was in use, and `release` deleted its file

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** A new installation took run 1 and drill 1 before its restore. The restore reported success, but the backup's run 1 and real dump 1 were in no list.
`release` then deleted both copies of the real dump's file without a mark or `--force`.

**Cause.** The restore and the release both took a number for an identity, but a new installation counts from 1 again. The release had the same mistake for runs:
`--run 1` lifted the protection of a shared file that held the other run 1. Marks, `download`, `export` and `verify` select by a record's ticks, and did not have it.

**Fix.** A number in a file's entry matches only a record that overlaps the file. Any other counts as a missing record, so as a real dump.

A restore compares a run's partition and start, and a dump's first alert and ticks. A record whose number belongs to a different one gets a number above the counter, in the
transaction that raises the counter (`runs/renumbering.py`). A repeated restore finds it there. The client sends it with every page that refers to it, so that its tag, alerts,
events and logbook entries move too.

Refusing the restore was rejected: one real run of the new installation would have kept the whole history out for good. Moving the new installation's records was
rejected, because they can be open.

**Limits.** File names, the attributes in files and the text of events keep the old number. A renumbered record is listed after later ones, and its files are released only by name.
By reading, a recovery still omits a record that only a returning server remembers, if its number is in use. Its files are protected, and a backup that has it adds it.

**Tests.** `tests/unit/api/test_restored_numbers.py` and `tests/unit/controller/test_release_without_records.py`. The tester's script passes on a real cluster.

**Cost.** The result of a restore has the new field `renumbered`. A page with such a record reads all runs or dumps once, and skips 10 numbers. No stored format changes.

**Later.** A recovery now [renumbers such a record too](../merging-histories.md).
