# A rolling restart or reboot waited without end for what was broken before it

**Found by:** two independent model testers, of the operator's tools and of the clients.

**Symptom:** After its servers had booted, `reboot` kept a rack drained, "waiting for servers to reboot", because one disk had failed earlier.
`restart cluster` stopped likewise at a replica that had never been ready. Health was `healthy`.

**Cause:** A step waited until every process worked, whether or not it had worked before.

**Fix:** A step records the processes that do not work when it begins. They are restarted, but need not work afterwards. A replica among them still gets its
`ready_timeout_s`, because it may only have been starting. Whatever the restart itself breaks still holds it, and a reboot now names that daemon.

**Test:** `tests/cluster/processes/test_restart_obstacles.py`.

**Cost:** The stored field `broken_processes`.
