# With most servers drained and switched off, every run was refused

**Found by:** an independent model tester of the core.

**Symptom:** With 7 of 12 readout servers drained and off, the other five saved every included slot. But health stayed `degraded` with
`controller_isolated`, and `run start` was refused.

**Cause:** A controller suspects its own network when most servers are silent, and it counted those that an operator had taken out of service.

**Fix:** A draining or drained server counts only while it is heard. That applies to every use of the majority: health, alarms, elections and the
placement of declared processes.

**Test:** `tests/simulation/test_drained_majority.py`. It also requires the alarm when the servers in service fall silent.

**Cost:** None.
