# A follower that got no data counted as watching for a supernova

**Found by:** an independent model tester of the clients.

**Symptom:** A required follower of the saved `raw` stream got no fragment in an ordinary run, and `supernova_live_fraction` was 1.0.

**Cause:** Any running partition counted as data for the follower, whatever its stream and slots.

**Fix:** A follower of saved data is idle unless a running run saves its stream on one of its slots.

**Test:** `test_follower_of_saved_data_is_idle_unless_a_run_saves_its_stream_on_its_slots` in `tests/unit/controller/test_trigger_readiness.py`.

**Cost:** None.
