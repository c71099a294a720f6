# A notice with `alert_type: TEST_COINC_MSG` started a real dump

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** The manual says that an `alert_type` which starts with `TEST` is only logged.

**Cause:** The parser compared whole words.

**Fix:** It also checks the prefix.

**Test:** That case in `tests/unit/runs/test_notices.py`.

**Cost:** None.
