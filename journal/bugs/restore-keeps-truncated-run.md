# A newer backup did not repair a run that an older one had truncated

**Found by** an independent model tester of the operator's tools.

**Symptom.** After two backups were restored in the order of their age, a run had 3,288 of its 14,256 fragments.

**Cause.** The first restore ended the open run at the time of its backup, and that guess then counted as the newer record.

**Fix.** `completes_record` lets a restore or a recovery replace a guessed end by the true one or by a later guess, and a dump by
a form with more alerts and a window that is at least as wide.

**Test.** `tests/unit/api/test_restored_history.py::test_run_gets_its_true_end_from_backups_in_either_order`.

**Cost.** None known.
