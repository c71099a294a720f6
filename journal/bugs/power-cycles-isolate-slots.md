# Quick power cycles isolated slots

**Found by** a fault trial with three power cycles of one row within 30 s.

**Symptom.** `slots_isolated` lasted for a minute, in which those slots had no standby.

**Cause.** A server that returns before its eviction shows a new incarnation, and that counted as a crash of the slot's owner.

**Fix.** An owner that went silent with its connection open, and whose agent reported no exit, is not counted. A crash closes the connection.

**Test.** `test_power_cycles_of_its_owners_isolate_no_slot` in `tests/simulation/test_isolation.py`.

**Cost.** None.
