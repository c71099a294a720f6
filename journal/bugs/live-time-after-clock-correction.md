# Live time was unknown after a corrected clock error

**Found by:** a rerun of the script with which a model tester had shown that the trigger was blind after such an error.

**Symptom:** After the detector clock had been an hour ahead for 45 s, the trigger worked again, but the live time was 0% and
`unknown`.

**Cause:** The day's record ended an hour in the future, with an unknown segment up to there. New segments were dropped as repeats
of recorded ticks.

**Fix:** A decided segment replaces unknown ticks anywhere in the record. The pending end of a report follows the latest decided
segment that has begun. Cutting the record at the present was rejected, because a clock that is an hour behind would then erase a
true hour. The seconds that were recorded under the wrong clock keep their state when the true time reaches them.

**Test:** `test_ticks_are_recorded_after_a_clock_that_was_ahead_is_corrected` in `tests/unit/runs/test_live_time.py`, and
`test_records_of_a_clock_that_was_ahead_do_not_make_the_latest_ticks_unknown` in `tests/unit/api/test_uptime.py`.

**Cost:** Each update sorts a record's 100 segments at most. The time was not measured.

**Later.** Those seconds are now discarded when the clock is corrected: each commit cuts the stored record at the later of the cluster clock and the wall clock. With the wall clock as a second
source, the cut that was rejected above is safe. To let later segments replace earlier ones was the alternative, but a clock that is behind would then overwrite true ticks, and wrong ones would stay wherever
no controller is active when the true time reaches them. `tests/simulation/test_live_time_clock.py` has both directions, and its second test fails without the wall clock.
