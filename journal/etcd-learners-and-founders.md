# Leaderless learners, founding a store, and etcd's memory

## A learner without a leader stops

**Problem.** etcd's leader lost power while one member was a learner. Every server returned, and there was no quorum for the 34 s observed.
A learner never campaigns, so it reports its dead leader forever, and the restarted voter waited to join that leader. [An earlier fix](bugs/learner-blocks-cold-start.md)
ignored the learner if all members had reported log entries. But a running voter reports the position of its start, which is 0.

| Option | Result |
|---|---|
| Count a running voter as having data | Not built. By reading, it still waits forever if the leader's disk is empty, or if one of five members is absent. |
| **Chosen:** a learner stops after 2 s in which no voter has a leader | The quorum returned 6.1 s after the servers, in one trial. The special case in the decision is gone. |

The stopped learner takes part in the cold start with its disk, as after a blackout, which the tests already covered. If its log ties with the leader's, it may start
first, and the leader then follows after the 5 s of a stalled election. If every voter's disk has lost a write, the learner's copy is not used, also as after a blackout. It stays in `data.previous`.

Health was reported as `healthy` beside the learner. With three members that did not recur: all 12 samples were `at_risk`. With five members in three racks the
condition counted voters and ignored racks, which is fixed.

**Test.** `test_quorum_returns_when_the_leader_fails_beside_a_running_learner`, whose three cases all time out without the fix.

## Founding a store needs a majority of the other servers

**Problem.** One answer confirmed the members of a wiped server's bundle, even from an agent that had missed the `apply`.

The first idea was a majority of all servers, the members included. But wiped members know nothing, and three of them with one outdated agent are a majority of six.
So a majority of the servers *without* etcd must answer, and all are asked: a random sample that is drawn again every 0.1 s would pass sooner or later. `store recover` with
the names of the silent servers ends the wait. A majority that has missed the `apply` can still confirm old members, because `apply` waits for no agent.

**Test.** `tests/cluster/store/test_outdated_bundle.py`.

## etcd's memory is judged after its plateau

etcd [retains up to 6,000 Raft entries](etcd-memory.md) of any size. The chaos benchmark now judges a member's memory only in the samples after it has received that many, which the names of
its snapshot files show at no cost. Open files are judged throughout. A short trial therefore says nothing about etcd's memory. `test_store_members.py` writes two such
windows of 16 KiB entries, and requires growth above the limit in the first and within it in the second.
