# Malformed values got status 500 or 503

**Found by:** independent model testers of the clients and of process supervision.

**Symptom:** A notice whose `id` was a space started no dump and raised no alarm. A lone surrogate gave status 500 in a
dozen fields. A `start_tick` inside a fragment was reported as corrupt storage.

**Cause:** Each value passed the first check, and failed in a later layer that took the failure for its own.

**Fix:** A blank notice ID is replaced by the notice's digest, like any other unusable one. The base class of all
request bodies rejects surrogates in every field. When a read from a tick off the grid fails, the API reads that grid
interval, and answers 400 if the tick is inside a fragment. It cannot refuse all such ticks, because the end of a block
is valid.

**Test:** `tests/unit/api/test_malformed_values.py`.

**Cost:** One pass over the strings of each request; not measured.
