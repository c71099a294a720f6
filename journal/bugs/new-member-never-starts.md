# A server that had missed an `apply` never learned of it

**Found by** two independent model testers, of the operator's tools and of the clients' record.

**Symptoms.** An `apply` gave the etcd role to a server that was off, and all power then failed. With every server up again, the old members waited for
the new one without end. And a rack that was off while a controller was added stayed `down` for as long as that controller was active.

**Cause.** Only the active controller sent a newer spec or the controllers' addresses. In the first case there was none, and in the second the server did not know it.

**Fix.** An agent without an active controller asks two other agents for a newer spec every 2 s, as a wiped one already did at its start. Every daemon
without one asks its own agent, and dials that spec's controllers. A first fix had waiting etcd supervisors send the spec to silent members, and cured only the first case.

**Test.** `test_new_member_that_missed_the_apply_starts_after_a_blackout` and the next one in `tests/cluster/store/test_outdated_bundle.py`.

**Cost.** During an outage of the control plane, each agent opens one connection per second, and each daemon a local one every 2 s.
