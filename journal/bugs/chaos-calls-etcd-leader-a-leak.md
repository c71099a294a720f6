# Chaos reported an etcd member that became the leader as leaking files

**Found by:** `tests/cluster/cells/test_chaos.py`, in the trial of [the wrong reason](chaos-overruns-start-of-dump.md).

**Symptom:** `etcd-r5-s1 grew` from 22 to 59 open files, against a limit of 32, after another member's rack had lost power.

**Cause:** The check exempts one connection per peer. A client of etcd keeps three to the leader: a shared channel, an idle exclusive channel and a watch.
On an idle `two-cells` cluster, a follower counted 22 or 23 files and the leader 53 to 56, and the difference moved with the leadership. It is bounded by the
number of clients, which are 12 there.

**Fix:** An etcd member is exempt for three accepted connections per live client. The leader now counts 22 to 26 files, and a follower 18 to 22. The limit is
unchanged, and each client's own count still includes its second and third connection.

**Test:** `test_etcd_member_is_exempt_for_one_pool_per_client_which_counts_at_the_client` in `tests/unit/sim/test_descriptors.py`.

**Cost:** Two surplus connections per client of a member are visible only at the clients.
