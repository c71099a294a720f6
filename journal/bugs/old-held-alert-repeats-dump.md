# A server that returned after 30 days repeated an alert

**Found by:** a model reviewer of the alert path, from reading.

**Symptom:** In the simulation, an alert that an agent had held since before its ID expired became a second dump, wholly in the past.

**Cause:** Agents and `AlertForwarder` keep an alert until a controller confirms it. Only the key of its ID showed that it was recorded, and
that key is deleted after 30 days.

**Fix:** Before the controller or a command records a held alert of that age, it searches the dumps for one that lists or covers it.
Expiring alerts at their holders was rejected: they read no detector clock, and an acknowledged alert that was never recorded must still get its dump.

**Test:** `test_alert_that_is_held_beyond_the_retention_of_its_id_has_one_dump` in `tests/simulation/test_unrecorded_alerts.py`.

**Cost:** One scan of the dump records for each such alert.
