# Two backups restored a renumbered run and dump twice

**Found by** an independent model tester of the restore, on a real cluster.

**Symptom.** Installation B restored backup A after a run and a drill of its own, so A's run 1 and dump 1 became 12. Installation C restored backup A and then backup B.
It listed A's run and dump as both 1 and 12, and `report uptime` counted the run's downtime twice.

**Cause.** [The renumbering](restore-omits-reused-numbers.md) looked for a record under other numbers only if its number in the backup was in use.

**Fix.** It looks for every run and dump that the store lacks under its own number (`runs/renumbering.py`). A run is identified by its partition and start tick, and a dump by
the key and accepted tick of its first alert. An overlap with the same alert key is not sufficient here, because two acceptances of one alert can start two dumps.

**Tests.** The last two in `tests/unit/api/test_restored_numbers.py`. The tester's script passes on a real cluster.

**Cost.** Each page of a restore that adds a run or dump reads all runs or dumps once. No format changes.
