# A new etcd member that had missed the `apply` blocked a cold start

**Found by** an independent model tester of the operator's tools.

**Symptom.** An `apply` gave the etcd role to a server that was off, and all power then failed. With every server up again, the old members waited for the new one without end.

**Cause.** An agent with a cached spec got a newer one only from an active run controller, which needs etcd. So the awaited supervisor was never started.

**Fix.** A supervisor that waits without a quorum sends its newest spec, once a second, to the agent of each member that does not answer. The agent
takes it if its generation is higher. Having every agent poll its peers was rejected: thousands would do so in each outage of the control plane.

**Test.** `test_new_member_that_missed_the_apply_starts_after_a_blackout` in `tests/cluster/store/test_outdated_bundle.py`.

**Cost.** One more request for the members' reports per second, and the spec for each silent member, while there is no quorum.
