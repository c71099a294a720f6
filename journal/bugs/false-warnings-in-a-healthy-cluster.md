# Two false warnings in a healthy cluster

Each failed one cluster test in one CI run, after many passes. Both were product bugs.

## `slots_unprotected` while a working standby is replaced

`runctl status` said `at_risk` just after `sim up` had returned. Polling status every 50 ms showed it in 6 of 10 boots, for 0.2 s, about 0.4 s after the first `healthy`.
A second after the first placement, the review for two racks gives one slot of `small` another standby. The slot counted as unprotected until that writer had reported its lease,
although the old one keeps its lease for exactly that period. Every drain and rebalance did the same.

A slot is now protected if its standby or a replaced writer works. `test_slot_stays_protected_while_its_working_standby_is_replaced` fails without that.

## `storage_bypassed` after one stall

A rack's return raised that alarm for one writer and one returned node. Our first guess was a connection to the node's earlier boot, waiting in TCP's backoff. Eight power cycles refuted it:
no writer took over 0.3 s to use a returned node.

A writer's first append to a node sets its estimate without any smoothing, and the estimate lasts for 10 s. So one append that takes over 0.1 s, which is likely on a node that has just booted, made the writer
avoid the node for 10 s. Avoiding it is harmless, but status told the crew after 2 s to check the disk and the link. That this was the cause in CI is inferred: the simulation reproduces it with a delay of 0.3 s.

| Option | Verdict |
|---|---|
| The controller waits for longer than the estimate lasts | A writer forgets a slow node before it tries it again, so a lasting fault would be reported late or never. |
| The test ignores this alarm, as it does `storage_slow` | The crew would still get it. |
| A node is reported only if a request that was sent 0.5 s after its first slow reply was slow too | Chosen. Routing is unchanged. |

`test_only_a_link_that_stays_slow_is_reported` fails without it.
