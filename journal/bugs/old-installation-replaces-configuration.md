# A server of an earlier installation replaced the applied configuration

**Found by** an independent model tester of the operator's tools, from reading. It then showed on a real cluster.

**Symptom.** A new installation was restored from a backup, and a file was applied. The surface servers then booted with a higher generation from after the backup.
The recovery made that one the applied configuration. By reading, their unfinished rollouts would also have returned a process to the old installation's good version.

**Cause.** Generations and rollout versions count from the start of an installation, but the highest one won.

**Fix.** `apply` stores its time in the configuration, never earlier than that of the previous generation. Within one history, the order by time and the order by
generation therefore agree. Where they disagree, the run controller gives the later content a generation above both, which the returning agent accepts, and the recovery
copies its file. Agents without a controller do not adopt an earlier configuration from their peers. Rollouts are ordered by their configuration's time, and then by version.

An installation ID was rejected: a restore before the first `apply` would inherit it, and two IDs have no order.

**Limits.** The wall clocks must be right to within the time between the two `apply` commands. A configuration of 0.3.0 has no time and counts as earlier, and daemons of 0.3.0 drop the
field. So two `apply` commands during the upgrade's restart, with a rollback of etcd to between them, can leave the first in force.
An expected failure in `tests/unit/controller/test_agent_spec_order.py` shows that. A server of an earlier installation on 0.3.0 gives the same input, so the other order would bring this bug back for it.
A remembered run that is not in the backup keeps its generation number, which the new installation may have used for another file.

**Tests.** `tests/cluster/store/test_returning_configuration.py`, `tests/unit/agent/test_spec_gossip.py`,
`tests/unit/controller/test_agent_spec_order.py` and `tests/unit/controller/test_recovered_rollouts.py`.

**Cost.** New optional fields in the configuration, the agent's cache and two messages. The configuration's digest changes, so each agent fetches it once after the upgrade.
Every `apply` sends the unfinished rollouts to every agent.

**Later.** The limits about wall clocks and generation numbers are [fixed](../merging-histories.md). The expected failure is deleted, because daemons of 0.3.0 no longer run beside new ones.
