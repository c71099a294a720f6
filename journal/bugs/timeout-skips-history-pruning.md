# One timeout skipped the pruning of history

**Found by:** a model review of the code; a unit test confirmed it.

**Symptom:** A single failed read ended the pass for all tables, until the next one 15 minutes later.

**Cause:** A pass reads all records that it keeps before it reaches those that it deletes, and started again from the
newest.

**Fix:** A failed page is read again, with the timeout for listings.

**Test:** `tests/unit/controller/test_history_retention.py`.

**Cost:** None.
