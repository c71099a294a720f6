# A short power loss after a change of etcd's members left no quorum

**Found by** an independent model tester of the operator's tools.

**Symptom.** An `apply` moved one `etcd` role, and another member lost power for 1 s. With every server up, that member waited for
the removed one without end, and `store recover` did not know the name.

**Cause.** A supervisor learned the members from a quorum read, or from the members that it already listed. Nobody asked the new one.

**Fix.** A supervisor's request for a report carries its own list, so a new member tells the old ones. A removal has no new member,
so a supervisor that waits without a quorum also asks the agents of the members and of the controllers for their cached spec. The
agent that stopped the removed member is among them.

**Test.** `tests/cluster/store/test_store_members.py::test_restarted_member_learns_of_a_replacement_without_a_quorum`.

**Cost.** Two new fields with defaults in `GetMemberReport`. A waiting supervisor sends a few more requests per second (not measured).
