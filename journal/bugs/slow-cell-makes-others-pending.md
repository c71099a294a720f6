# A silent cell made the other cells' saved ticks `pending`

**Found by** a model developer, once, in `report uptime` while one cell's controllers were paused.

**Symptom.** A healthy module had 2 s of `pending` downtime. Gap lists and `pending_ticks` had the same error.

**Cause.** The API server read the present tick after it had waited up to 1.5 s for every cell's saved ticks. The prompt cells' answers were that much older.

**Fix.** It reads the present tick first.

**Test.** `test_wait_for_the_unavailable_cell_makes_no_saved_tick_pending` in `tests/unit/api/test_unavailable_cell.py`.

**Cost.** None.
