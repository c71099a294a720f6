# A notice with a blank ID made the mission's next one a duplicate

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** Two notices of one `mission` with `id: [0]`, `[""]` or `" "` got the same alert ID, so the second started
no dump.

**Cause:** Only the list was checked for emptiness, and not its first element. The mission alone then passed as the ID.

**Fix:** A blank element counts as no ID, so the digest of the document is used, as it was for `id: 0`.

**Test:** `tests/unit/runs/test_notices.py`.

**Cost:** An update of such a notice is a new alert, as with any notice without an ID.
