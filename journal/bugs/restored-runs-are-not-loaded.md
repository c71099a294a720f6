# Controllers and API servers never loaded restored runs

**Found by** an independent model tester of the archive.

**Symptom.** With over 500 runs, etcd was wiped and restored. `release --dump 1` then deleted a file that run 1 shared. `get runs`
listed 500 of 517 runs, and a time-range export called the others' data `not_requested`.

**Cause.** `SpanHistory` and `RecordCache` read only numbers above those that they had seen, and a restore adds lower ones.

**Fix.** Each transaction that adds or replaces settled records, in a restore or a recovery, writes a random `registry_version`.
Both caches read everything again when it changes. An API server reads it together with the control record, so a listing that
follows a restore is complete on every server. Between a recovery and a restore the oldest records are missing altogether, so
`release` also keeps a file whose own run or dump numbers include an unselected one.

**Test.** `tests/unit/api/test_restored_history.py` and `tests/unit/controller/test_release_without_records.py`.

**Cost.** One new etcd key, which older releases ignore. The registry is read again after each restored page that has runs or dumps (not measured).
