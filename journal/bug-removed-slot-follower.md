# Following a slot that the configuration has removed

**Found by:** an independent model tester of the clients, from reading.

**Symptom:** `GET /slots/N/log` ignored `wait_s` for a removed slot, so `follow_slot` polled without a pause.

**Cause:** Only the path without a wait could refuse an unknown slot, so every slot outside the configuration took it.

**Fix:** Such a request first opens the log, which refuses an unknown slot, and then waits like any other.

**Test:** `tests/cluster/processes/test_removed_slots.py`.

**Cost:** One more query to the controller for each request for a removed slot.
