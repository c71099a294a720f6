# Servers that `apply` added were never proxies

**Found by** reading. The simulation confirmed it.

**Symptom.** Without a control plane, slots lost 15 slot-seconds although a new server could read their front-end.

**Cause.** A writer chose its [proxies](slow-writers-without-control-plane.md) from the configuration with which it had started.

**Fix.** After a change of the configuration, it fetches each slot's proxies from its controller, one slot every 2 s.

**Test.** `test_server_that_was_added_after_the_writers_started_is_a_proxy` in `tests/simulation/test_proxies.py`.

**Cost.** The request `GetProxies`, once for each writer, slot and configuration.
