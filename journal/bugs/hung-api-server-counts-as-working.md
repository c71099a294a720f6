# A hung API server counted as working

**Found by:** an independent model tester of the operator's tools.

**Symptom:** with one API process paused, `drain` gave up the other two, and no alert was answered. Health stayed `healthy`.

**Cause:** an API server sends no heartbeats. `drain` and `reboot` took its server's liveness for its own, and health ignored it.

**Fix:** the agent connects to its API server every second, closes its own side, and waits for the server to close too. A plain connection would not do, because the
kernel accepts it for a hung process. After two failures the process is not `running`, which drains, reboots and live time use. Health names it, and is `at_risk` when
only one of several API servers works. The process is not killed, because it may only be starved.

**Test:** `test_hung_api_servers_count_neither_for_health_nor_for_a_drain` in `tests/cluster/test_last_working_daemon.py`.

**Cost:** one local connection per second and API server, and the field `is_unresponsive` in the agents' reports. A hang is noticed after about 6 s.
