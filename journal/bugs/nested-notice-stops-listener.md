# A deeply nested message ended every listener

**Found by:** an independent model tester of the clients.

**Symptom:** One Kafka message ended both replicas at every start, so a later real notice started no dump.

**Cause:** JSON that the parser just accepted exceeded the recursion limit when its digest was computed. The listener
handles only `ValueError`.

**Fix:** A notice with over 100 nested levels is unreadable, whatever the depth of the caller's stack. That also covers
the API, and the conversion of other fields to text. A VOEvent is flattened first.

**Test:** `tests/unit/runs/test_nested_notices.py`.

**Cost:** Such a notice raises `alert_refused` and starts no dump.
