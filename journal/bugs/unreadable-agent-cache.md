# A read error on `agent.json.gz` ended every new agent

**Found by:** an independent model reviewer, from reading the code.

**Symptom:** one bad sector in that file would keep all daemons of a server down after a reboot.

**Cause:** only damage that the decoder found was handled.

**Fix:** a read error counts as damage too, so the controller refills the file. Wrong permissions still stop the agent, because they are an installation error.

**Test:** `test_read_error_counts_as_damage_and_does_not_end_the_agent` in `tests/unit/agent/test_cache.py`. It was not tried on a real cluster.

**Cost:** none known.
