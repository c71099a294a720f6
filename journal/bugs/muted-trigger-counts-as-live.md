# A muted trigger counted as supernova live time

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** With every replica of the required trigger muted, a burst started no dump, and `supernova_live_fraction` was 1.

**Cause:** Muting a declared process became possible, and live time still judged only a replica's state and lag.

**Fix:** A muted replica of a required follower is `follower_absent`.

**Test:** The cases with `muted_sources` in `tests/unit/controller/test_trigger_readiness.py`.

**Without the fix:** The case with a muted replica fails if the mute is not judged.

**Cost:** None.
