# A server of an earlier installation ended the open run and a dump

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** The underground was installed anew and restored, and took a run and a dump. The surface servers then booted with their old agents' caches. The run ended with length 0,
and the dump lost most of its window.

**Cause.** The recovery adopted the control record with the highest `schedule_version`, but the versions of two installations are not comparable.

**Fix.** The ticks of transitions are comparable, and never decrease along one history, except when a clock step rewinds them. The control record now keeps the highest rewound tick,
and the latest acceptance of an alert. The stored record stays if it has a later transition or alert than the remembered one. The remembered runs and dumps are still added.

The configuration and the rollouts have [their own entry](old-installation-replaces-configuration.md).

**Test.** `tests/simulation/test_returning_installation.py`.

**Cost.** Two new optional fields of the control record.
