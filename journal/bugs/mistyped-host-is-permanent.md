# A mistyped `host` took a server down for good

**Found by:** an independent model tester of process supervision.

**Symptom:** Neither `config rollback` nor a reboot brought it back.

**Cause:** The agent cached the configuration, and then exited at every start because it could not listen, before it had contacted a
controller. A taken `base_port` or a mistyped `data_host` did the same.

**Fix:** The cache also holds the last address that worked. An agent that cannot listen on its declared address runs there without
daemons, so the server is shown as down, until the address works or is corrected. A daemon's port ends only an agent that has never
joined the cluster. Refusing to cache the change was rejected, because a server may get its new address only with a reboot.

**Test:** `test_rollback_brings_back_a_server_whose_host_was_mistyped`.

**Cost:** `agent.json.gz` has the optional field `working_address`.
