# A follower missed a slot that left its share after a step back of the clock

**Symptom.** A slot joined and left a follower's share while the follower was down. Nobody read it if its departure had an earlier tick than one that the follower had seen.
The test showed that an equal tick sufficed.

**Cause.** One tick both ended the slot's range and ordered the departures.

**Fix.** A departure also has `order_tick`, which always rises. Raising `tick` itself was rejected on paper: after a step of an hour, the follower would read an hour of another partition's data.

**Test.** `test_slot_that_leaves_at_a_tick_that_the_follower_has_seen_already_is_read_once` in `tests/unit/api/test_moved_slots.py`.

**Cost.** One field in each departure.
