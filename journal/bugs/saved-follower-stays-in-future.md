# A follower of saved data keeps a position from a wrong clock

**Found by:** an independent model tester of the fixes to followers.

**Symptom:** A process was first declared while the clock was an hour ahead. After the correction it got no fragment of the next run,
with `lag_s` 0 and health `healthy`. Two of two trials.

**Cause:** The [return to the present](clock-step-blinds-trigger.md) and its lag apply only to live followers.

**Fix:** None tried. The same rewind would repeat ticks that were saved once, so it must cover only ticks that the follower never got
as data.

**Test:** `test_follower_of_saved_data_returns_to_the_present_too`, an expected failure.

**Cost:** None.

**The open case is since fixed:** see [what a follower is told](../followers-get-no-guesses.md).
