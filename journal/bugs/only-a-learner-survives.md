# No leader was elected if only a learner's disk survived

**Found by** the tests of etcd's members; [etcd-members.md](../etcd-members.md) listed it as not solved.

**Symptom.** Every voter's disk was lost while one member was rejoining. No leader was ever elected, and `store recover` refused.

**Cause.** The learner's log does not list it as a voter, and the empty members have no log with which to campaign.

**Fix.** A member reports when its own log has not listed it as a voter for 5 s without a leader. If that holds for every member
with data, status names the remedy, and `store recover` with the learner's name makes all members discard that cluster. They form
a new store, which is recovered as after the loss of every disk. The learner's directory stays as `data.previous`.

It takes an operator, because a voter's disk that is merely not mounted looks the same. Keeping the learner's partial log with
`--force-new-cluster` was not tried: the member is either missing from its own log's configuration, or a learner in it.

**Test.** `tests/cluster/store/test_store_members.py::test_operator_replaces_a_store_whose_only_disk_is_that_of_a_lagging_learner`.

**Cost.** Two new fields with defaults in `MemberReport`. History that only the learner had needs a backup.
