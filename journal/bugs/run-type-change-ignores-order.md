# A rollover to another run type ignored the `order` of optional processes

**Found by:** an independent model tester of the clients.

**Symptom:** An upstream process finished `configure` and `start` while the downstream one was still configuring.

**Cause:** Without a required follower the partition is never `configuring`. `TransitionPlan` took an optional replica
in `initial` for a new launch that replays by itself, and gave it the final target.

**Fix:** The monitor reports whether a `scrap` brought the process to `initial`. Such a replica takes part in the
stages. The plan could have remembered the replicas that it scrapped, but a new controller would not know them.

**Test:** `tests/cluster/processes/test_rollover_order.py`.

**Cost:** One more field in the status of a monitor and of an agent. A process under a monitor of 0.3.0 behaves as
before until it restarts.
