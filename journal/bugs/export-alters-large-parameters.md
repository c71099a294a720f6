# An export altered integer parameters above 2^53

**Found by** an independent model tester of the archive.

**Symptom.** In the `run` attribute, a parameter of 2^60 + 1 was a string, and one of 2^63 - 1 was `null`.

**Cause.** The read plan took every integer above 2^53 in a record for a tick.

**Fix.** `parameters` and `parameter_overrides`, the only fields with an operator's numbers, are left as they are.

**Test.** `test_export_keeps_large_integer_parameters`, in `tests/cluster/archive/test_export_records.py`.

**Cost.** None.
