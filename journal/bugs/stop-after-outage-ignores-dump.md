# A timed or deferred stop landed inside an acknowledged dump

**Found by:** an independent model tester of the request record.

**Symptom:** etcd and the run controllers were frozen for 6 s while an alert was acknowledged. When they resumed, the
run stopped 6 s before the end of the dump.

**Cause:** The controller relied on the agents' reports of unrecorded alerts. One that resumes keeps its term, and
decided before it had read them. Drains, rollouts, restarts and reboots looked only at etcd.

**Fix:** The controller asks the agents itself, as a command does, before it commits a change of the schedule or closes
a dump. Maintenance steps use an answer of at most 0.75 s of age, because agents hold an alert for longer than that
before it is acknowledged without etcd. An incomplete query during which the controller stalled does not count. A
failover of a replica does not wait for it.

**Test:** `tests/simulation/test_unrecorded_alerts.py` covers a timed stop, a drain, a rollout, a restart and a reboot.

**Cost:** One round trip to the agents for each timed or deferred transition. By its timeouts, that takes 0.35 s while
an agent is silent, and 1 s while most are. The tick is taken before the query. The run controller keeps one more
connection to each agent. None of this was measured.
