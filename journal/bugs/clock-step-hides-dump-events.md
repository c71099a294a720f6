# After the cluster clock stepped back, processes got no dump events without etcd

**Found by:** an independent model tester of the clients.

**Symptom:** All front-ends stepped back by 60 s. An alert without etcd was then captured, but a process got neither `dump_start` nor `dump_end`.

**Cause:** An agent reads no detector clock. Only a schedule could lower its estimate, and a clock step publishes none. The alert looked like a late copy of an old one.

**Fix:** An API server sends its cluster clock with each delivery of an alert.

**Test:** `test_alert_without_etcd_is_announced_after_the_cluster_clock_has_stepped_back` in `tests/cluster/processes/test_dump_events.py`.

**Cost:** An agent that was frozen with a delivery in its socket takes that tick as the present. Until the next delivery or schedule corrects it, its processes can be told of the dump for too long, which is the safe direction.
