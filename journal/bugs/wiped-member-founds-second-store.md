# One wiped disk created a second etcd cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** A cluster was installed with one etcd member and grown to three. When the first server was wiped, it founded an empty
store beside the quorum, and its API server listed no runs. A wiped member whose two peers had both been replaced never rejoined.

**Cause.** Without its cache, the agent started every daemon from the bundle, and a supervisor that is the only listed member
bootstraps at once.

**Fix.** An agent that has never had an applied spec asks up to eight other agents for it before it starts any daemon. A server can
also boot while it is cut off, so members found a store only after asking agents of other servers, and they need one answer if
at most half of the servers are members. A supervisor that adopts other members also probes them. An agent that answers with a
spec from before the change, while all others are down, can still confirm the old members.

**Test.** `tests/cluster/store/test_outdated_bundle.py`.

**Without the fix.** The cut-off case passed without the confirmation of the members: it matched a log line from before the wipe, and ended the
partition too early. It now reads only later lines, requires that the member waits, and fails without the fix.

**Cost.** An agent's first start takes up to 1 s longer if another server does not answer (not measured).

**Later:** [learners, founders and memory](../etcd-learners-and-founders.md) replaces this rule.
