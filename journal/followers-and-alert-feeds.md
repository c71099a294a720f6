# Followers that miss nothing, and alert feeds

## Problem

A trigger whose server died was blind for 4.5 s, and never saw that data: its replacement started at the present. Following
600 slots took 600 long polls. An alert must arrive within 5 s of a burst, or the look-back is incomplete.

## The position

| Option | Result |
|---|---|
| One tick per replica, with batches aligned in time | One dead or excluded slot stops all the others. Not built. |
| One tick per slot | A `pending` range stops its slot. Where dumps capture the followed stream, the range before a run stays pending for a ring's depth, so the trigger would be late at each start. Not built. |
| The unread ranges of each slot | Nothing waits and nothing is skipped, but records can be out of order. Chosen. |

The program's state is in the same record, because a replacement that must learn its baselines again misses a burst that
coincides with the failure. Checkpoints are written in a thread, so that an etcd election delays no data.

When `replicas` changes, an exactly-once handover would make the new replica wait for the old one, which may be the reason for
the change. So a slot is copied to its new checkpoint first and dropped from the old one in the same transaction, and about a
second of data can be processed twice.

## Moving sooner

Replicas moved after the agent's timeout plus a grace period for its restart: 4 s. A restart does not silence the server's
other daemons, and it closes the agent's connection, so neither case needs the wait. The rule is now 0.9 s of silence from
every daemon. That broke the run's record of absences, which began when the agent timed out; the move itself now begins one.

## Measurements

These are from when the controller served followers. [Live followers](live-followers.md) has the present design.

Five trials on `small` and two on `lab`, on 32 shared cores at a load of 20 to 65. All four replicas lost power at the burst's
start, with an API server or the active controller.

| | `small` | `lab` |
|---|---|---|
| The replacements run after | 1.10 to 1.27 s | 1.28 and 1.43 s |
| The alert is accepted after | 1.89 to 2.23 s | 2.23 and 2.60 s |
| The last replica has found the burst after | 2.8 to 3.8 s | 7.1 and 16.1 s, in a dump that overloaded the machine |
| The alert without a fault | 0.29 to 0.43 s | |

Following 600 slots at 3 MB/s with four replicas on 14 servers added 0.09 cores to the controller, 0.61 to the three API servers
together, and 0.94 to the eight storage nodes. The replicas used 0.22. An API server still sends storage one read per slot and
batch, which is the next thing to merge.

## What failed

- The `lab` trial's trigger counted 4,088 fragments too few, after the machine had stalled the controller for 8 s. A unit test
  then reproduced a cause that fits: after a commit with an unknown outcome, a refusal brought a slot's new final tick before
  the watch brought its extents, so readers took saved ticks for `not_requested`. Those keys now change only together.
- A new controller waited for the reports of the lost rack's agents until they timed out, so four trials took 2.10 to 2.18 s to
  run the replacements. It no longer waits for a lost server.
- The example's first threshold, four times the baseline, sent an alert every second at 4 kB/s per slot, where two fragments
  in a row exceed it. It now also requires an excess in bytes.

## The listener

Consumer groups with committed offsets would give each notice to one replica, and leave it unread for a session timeout after
that replica's loss. Instead every replica reads everything, from the last 1,000 messages, and the age and the alert's ID decide.
It needs no state. hop-client's consumer hides the offset queries and the assignment that this needs, so the SNEWS feed uses it
for credentials and decoding, on the Kafka client beneath it. SNEWS has no heartbeat for subscribers, so an offset query stands
in: it shows a lost link or account, but not a stopped coincidence server.
