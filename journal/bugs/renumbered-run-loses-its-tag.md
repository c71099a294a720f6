# A run that a recovery renumbered left its tag behind

**Symptom.** An open run of another history took the number of a stored run. The open run then had the stored run's tag, such as `bad`.
Reading that code showed a second bug: the moved run did not get `original_number`, by which its saved trigger decisions are found.

**Cause.** A recovery had its own renumbering, which changed only `number`.

**Fix.** A recovery and a restore share `renumber_record`. The recovery's transaction also moves the stored run's tag, or the record of its removal.

**Events and logbook entries** move in that transaction too, up to a quarter of its limits: 2,500 entries or 2 MiB, the logbook first. Without a limit, a transaction
that is too large would block the recovery for good. A later pass would need a stored marker, and could not tell the two histories' entries apart.
The recovery reads both tables only if it has moved a stored record. Entries beyond the limit keep the old number, and the controller logs a warning.

**Tests.** `tests/simulation/test_reused_run_numbers.py`, `tests/unit/runs/test_remembered_records.py`, and `tests/unit/runs/test_history_moves.py`, which has the expected failure.
