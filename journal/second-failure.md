# A second failure before the repair

## Problem

`test_owner_lost_before_the_death_of_its_standby_is_noticed_loses_nothing` failed once in CI. Two servers lose power 2 s apart in a dump, and
one extent had its only two copies on them. Writers choose their copysets freely, so any two disks in distinct racks can share data.

The traceback's line number fits only commits before 20220f6, and its reader tried no node besides the two. So that run very probably predates
0375e56, which made writers save such ticks again at once and readers look for them. Commit fa5aa5b passed the test 12 times of 12. Reading it
found two more ways to the same failure, and scripts in `test_failed_copysets.py` show each on fa5aa5b:

| Cause | Fix |
|---|---|
| Repair waited 5 s for a restart. A look-back's first ticks leave the ring 5 s after the alert, so after a second failure at 4.5 s, neither repair nor the ring had them. Older ticks were exposed for the whole 5 s. | Repair starts when the node counts as down. It waits only for a node that is starting, or while the controller cannot trust its own hearing. |
| The controller remembered unavailable ticks as announced when any assignment listed them. If the standby's came first, for example for an auxiliary lease, the owner was not told. | Only the check that notifies all writers remembers them. |

With both, the test passed 20 times of 20, at load averages of 35 to 120. A restart now costs the copies that are made while the node is down. They end when it returns. A shorter delay for dumps alone was rejected: a run's
older ticks have no other protection, and it would be a second rule.

## Repair follows changes

Repair polled every 0.5 s, scanned all slots after each change of a node, and assessed all logs of a copyset again whenever one of them was committed.
Now a log becomes stale when one of its extents lists an invalid copyset, and that queues a pass. A timer repeats it only while something is unsettled.

The poll had hidden a race. With a pass at once, a declaration that preceded the detection recorded ticks as `storage_lost` that their writer was
about to save again (`lose_copyset_before_takeover`). A loss is now recorded only for ticks that had left the ring before the inventory was taken.

## Other tests with several failed servers

| Tests | Exposure |
|---|---|
| Owner and standby lost together | Both copies can fail at once. The run is then about 1 s old, so the ring has all of it for 9 s more. |
| `test_declare_lost.py` | The opposite: it needs data that only the two paused nodes hold, and assumed that the latest copyset was also the first. It failed once at a load average of 200. It now waits for such data. |
| Three replicas in `test_repair.py` | The third node fails after the repair. |
| etcd's servers, the etcd leader with the active controller, `test_grey_failures.py` and `test_alarm_causes.py` | At most one rack's storage fails. Servers `s3` have none. |
| The data network of two racks, blackouts, the promise check and chaos | The servers return before anything is verified. |
| `test_drain.py` | Both servers are drained first. |
| `tests/lab` | One rack |

With two replicas, two failures at the same instant still leave older ticks unreadable until one node returns. That is the documented limit.
