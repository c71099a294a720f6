# A follower of saved data that started under a wrong clock got nothing

**Found by:** an independent model tester of the fixes to followers.

**Symptom:** A follower first started while the detector clock was an hour ahead. After the correction it got no record for an hour, showed no lag, and never got that hour's data.

**Cause:** Its first position came from the wrong clock. Only [live followers](clock-step-blinds-trigger.md) moved back, because their way repeats ticks, and a follower of saved data gets each record once.

**Fix:** The checkpoint keeps the first position and its wall time. If that position lies in the future of the confirmed clock, the API server moves each slot that is still there back to the true time of the first start. The wall clock gives only the elapsed time. Such a slot has delivered nothing, so nothing repeats. A follower that stays down until the wrong time has come is not corrected, because nothing shows the error by then.

**Test:** `tests/unit/api/test_follower_first_start.py`. It replaces an expected failure in `tests/unit/sdk/test_clock_steps.py`, whose mock delivered ticks in the future and then required them again.

**Cost:** The stored field `Checkpoint.first_start`.

**The open case is since fixed:** see [what a follower is told](../followers-get-no-guesses.md).
