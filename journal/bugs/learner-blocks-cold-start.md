# A learner that remembered a dead leader kept etcd without a quorum

**Found by:** an independent model tester of the last fixes.

**Symptom:** With slow syncs, the three etcd processes were killed 5 s apart. etcd then had no quorum for the 50 s observed, with every server up and every disk intact.

**Cause:** One member had rejoined as a learner when the last voter died. A learner never campaigns, so it keeps its leader's ID. The two voters waited to join that leader.

**Fix:** If every member has reported, a learner's leader does not count, because a live leader would report itself. While a member is absent it still counts: that member may be the leader.
It also counts beside an empty or damaged disk, because the learner may then hold the only copy of a write. An independent model reviewer found that case in the first version.

**Test:** `test_learner_that_remembers_a_leader_blocks_a_start_only_while_a_member_or_its_data_is_absent` in `tests/unit/etcd/test_cold_start.py`, which fails without the fix.
The tester's script passed once with it. That proves little, because the script can miss the moment at which the member is a learner.

**Cost:** None.

**Later:** [learners, founders and memory](../etcd-learners-and-founders.md) replaces this rule.
