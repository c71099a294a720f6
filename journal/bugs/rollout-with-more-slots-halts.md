# A working version that followed more slots always failed its rollout

**Found by:** an independent model tester of the clients and connectors.

**Symptom:** The required trigger lost its `partition`, to follow both modules. Health was `degraded`, runs were refused, and after 20 s the rollout returned to the old version.

**Cause:** The first new replica holds the positions of the other replicas' new slots, so that they miss nothing. Those slots counted as its lag, and the rollout replaces no second replica while the first is behind.

**Fix:** A checkpoint lists the slots that it only holds. While a process's checkpoints come from different versions, those count toward no lag. Otherwise they still do, so a replica that never takes its slots still shows. Supernova live time of a live follower always counts them, because nothing watches them.

**Test:** `test_a_version_that_follows_more_slots_replaces_every_replica` in `tests/cluster/processes/test_rollouts.py`.

**Cost:** The stored field `Checkpoint.held_slots`.
