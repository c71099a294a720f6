# A reboot drained more servers at once than the others could replace

**Found by:** an independent model tester of the operator's tools.

**Symptom:** With two servers drained, `reboot` put a whole rack in one batch. The server without slots took three from the others, and its drain never ended.

**Cause:** A drain was checked for capacity only if its server owned a slot at that moment, although other drains needed its room. `drain` had the same check.

**Fix:** A server without slots is refused if more slots would lack room without it than with it.

**Test:** `test_drain_of_a_server_without_slots_is_refused_if_other_drains_need_its_room` in `tests/simulation/test_loan_forecasts.py`.

**Cost:** A second query of the cells, only if slots lack room.
