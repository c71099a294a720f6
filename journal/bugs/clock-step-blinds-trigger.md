# After a corrected clock error, the trigger read nothing and was `healthy`

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** The timing system was an hour ahead for 45 s. Afterwards the trigger's checkpoint was 3,559 s in the future, a burst
started no dump, and `lag_s` was 0.

**Cause:** Nothing moved a live position back, and the lag treated a position in the future as none.

**Fix:** The SDK moves a position that is idle and over 1 s ahead of the confirmed clock back to the present. If a later step undoes
that one, it restores the position, so that an hour of stored data is not delivered again. That record is kept in memory only: a
restart between the two steps repeats the hour. For any client, the controller counts the time spent at a future position as lag.

**Test:** `tests/unit/sdk/test_clock_steps.py` and `test_trigger_whose_position_stays_in_the_future_is_behind`.

**Cost:** One more request a second while a followed slot is idle. `GET /replica/share` has two more fields.

**The open case is since fixed:** see [what a follower is told](../followers-get-no-guesses.md).
