# `POST /follow` dropped the slots that its server did not know

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** An API server with an outdated configuration answered for the other slots, and nothing sent the follower to
another server.

**Cause:** The route skipped such slots without marking the reply.

**Fix:** The reply has `Runctl-Try-Next`.

**Test:** `tests/unit/api/test_follower_shares.py`.

**Cost:** A follower of a removed slot changes its API server with each batch until its next checkpoint.
