# `verify` reported a violation just after a change of run controller

**Found by** an independent model tester of the data path.

**Symptom.** In about one failover of ten, `verify` of an intact, archived run said "no archiver has reported an intact copy", the verdict for destroyed data.

**Cause.** A lookup waited for the catalogue, but not for the archivers' first inventories of the term, so a file had no copies. `get files` and downloads use the same lookup.

**Fix.** In the first 2 s of a term, a lookup waits for all inventories. After that, a file without a known copy gives `unavailable` while a reachable archiver has
sent none. An archiver that is down, or refuses its poll, still counts as having no readable copy.

**Test.** `tests/unit/controller/test_archive_lookup.py`.

**Cost.** If an archiver is down, reads of the archive wait until 2 s after the start of a term.
