# Restarts without a control plane

**Problem.** Without a controller, failures accumulated although every process was running again. Three black-box scripts on `small` showed it:

| Script | Before | Cause | Now |
|---|---|---|---|
| The storage processes of three racks restart, 4 s apart | All 24 slots lose data | A lease lists boot IDs, so a restarted node was useless to it for good. | No loss |
| Storage in two racks restarts, and then both writers of a slot | The slot is not saved | A claim needed a majority that had not restarted. | No loss |
| Two racks lose power for 2 s each | Four slots are not saved | A writer's only copy of its leases was an unsynced file. | No loss |
| Three racks are off for 8 s each, which takes etcd's quorum | Loss | All of these | No loss |

[The architecture](../docs/architecture.md#a-restart-without-a-controller) describes the result. This page has the alternatives.

## The rule for a storage node

| Design | Outcome |
|---|---|
| Sync fences to the disk | Refuted: a disk that returns with older contents has forgotten them. |
| Merge the fences of peers, with F3 unchanged | Refuted: a node answers a fence, restarts, and merges peers that the fence has not reached yet. |
| The same, with crash vectors in every answer | Not built. It saves a round trip, but needs ordered boot IDs, and ours are random. |
| The same, and the requester asks for the boot IDs again | Chosen. It costs one round trip without disk access per fence or claim. |
| Two thresholds: `replica_count` peers to admit, and half of the nodeset to vote | The starting design. It would keep saving on all five nodes after three had restarted at once. |
| One threshold, the higher of the two | Chosen. It has one state fewer, and with five nodes it also closes the case of two nodes that were declared lost. |

The starting design also put the nodeset into every append and probe. That is not needed: the node tells the writer under which boot ID it has rejoined, and the writer
names that boot ID. So the append path, its messages and the writer's core are unchanged. `readout/lease_backup.py` rewrites the boot IDs in the lease before the core sees it.

Quorums count the first node of each rack. A nodeset can list more nodes when disks are full, and two racks could then have held most of its votes.

## Who tells a node of its leases

The first plan was that the writer does. The liveness model refutes that in two steps. While a writer is down, nobody tells the restarted nodes of *its* nodeset, so
racks that reboot one at a time use up its quorum. That matters now that each lease has its own nodeset.

| Design | Outcome |
|---|---|
| A starting process asks every storage node of its cell | Rejected by estimate: on a cold start of `large`, that is tens of thousands of connections. |
| The slot's other writers do it | Rejected. It fails when all writers restart at once, which the file survived, so the file would have had to stay. |
| The nodeset holds the writer's record, and passes it around while the writer is absent | Chosen. It also gives a restarted writer its leases, so it replaces the file. |

The record is never less available than the file was, because a claim needs a majority of the same nodes. The file stays for the reasons of uncommitted losses, which must outlive a power loss of everything.

A side effect: the replies carry fences, so a node that has missed a fence learns it from its peers while the retired writer is absent. Two tests had relied on such a node, and now cut it from its peers too.

A connection on which nothing is outstanding notices a dead peer only after about 10 s. Making it strict would have closed a starved writer's appends, so the node reads the kernel's time of the last
segment instead, and the writer calls a node from which it has not heard for 2.5 s. Its probes come every 2 s, so today that call is never needed.

## Epochs for any number of restarts

| Design | Outcome |
|---|---|
| A successor reuses its predecessor's epoch | It would delete claims altogether, and lose no data, because all copies of a tick are equal. Rejected, because P2 promises one writer per epoch. |
| An epoch is a pair of the lease's number and a restart count, and users see the first | To a user, that is the same weaker promise. |
| Each live lease owns a residue class of the epochs | Rejected: fences name ranges, and the number of retired leases is unbounded. |
| A lease reserves 999,999 epochs instead of 3 | Chosen. Every stored epoch already has 64 bits. One restart per second would last for 11 days. |

The price is that users see the epochs 1, 1,000,001 and so on. A node keeps only the highest grant of each lease, and a refusal names it, so a claim takes three rounds however many restarts preceded it.
Data that crashes a writer now does so for as long as the ring holds it, and not only four times.

## The models

`python -m tests.support.models`, with `replica_count` 2 and any number of restarts and rollbacks. Every search is exhaustive. Times are from a busy machine.

| Search | States | Time | Result |
|---|---|---|---|
| `fence` (4 nodes) | 19,536 | 3 s | No violation |
| `fence nodesets=01234` | 557,136 | 161 s | No violation |
| `fence nodesets=012,013` | 88,599 | 16 s | No violation |
| `fence nodesets=012,034` | 339,319 | 79 s | No violation |
| `fence nodesets=0123,014` | 742,022 | 202 s | No violation |
| `fence lost_nodes=0`, `2` and `01` | 27,557, 19,682 and 17,743 | 4 s | No violation |
| `fence nodesets=01234 lost_nodes=23` | 687,736 | 175 s | No violation |
| `fence nodesets=01234 lost_nodes=02` | 1,542,538 | 383 s | No violation |
| `claim` (4 nodes) | 13,733 | 3 s | No violation |
| `claim nodesets=01234` | 653,173 | 161 s | No violation |
| `claim epoch_count=2` | 302,476 | 62 s | No violation |
| `claim nodesets=012 claimant_count=3 epoch_count=2` | 189,407 | 32 s | No violation |
| `claim nodesets=012,013` | 289,040 | 41 s | No violation |
| `liveness nodesets=aaaaa,aabbb,ababc` | 107,326 | 25 s | No violation |
| `liveness nodesets=aaaa max_failed_rack_count=1`, and `aaa` | 25 and 22 | | No violation |

| Without | Violation | The shortest trace, in short |
|---|---|---|
| Any recovery | F4 | A fenced node restarts, and admits. |
| Memory, with synced fences instead | F4 | It restarts with an older disk. |
| Readiness of the peers | F4 | It merges a peer that has just restarted too. |
| Readiness per lease | F4 | It merges the peers of another nodeset. |
| Confirmation | F4, P2 | It answers, restarts, and merges peers that have not answered yet. |
| Its order | F4 | It confirms before the others have answered. |
| The listed boot ID in F3 | F1 | A rejoined node with an older disk proves an absence. |
| Readiness of the voters | P2 | A node grants an epoch, restarts, and grants it again. |
| The third peer of five | P2, and F1 with two nodes declared lost | |
| Sharing among the nodes, or with the writer; votes of rejoined nodes | A process never recovers | |
| The limit of two racks in five, or of one in four | A process never recovers | |

The first version took over 25 s for 4 nodes. Treating a fenced node as ready at once brought that to 3 s: such a node admits nothing, and can only pass the fence on.
A switch for replies to an earlier boot was dropped, because a reply arrives on the connection of the process that asked.

Not modelled: `replica_count` 3, which the seeds cover, two nodesets of five nodes together, and the merging of records, which decides no safety rule.

## Seeds and cost

No seed failed: 804 of the mixture `rejoin`, 203 of `restarts`, 77 of `fencing` and 75 of `succession`. The goal was 5,000, which the shared machine did not allow.
One `restart-wave` of chaos on `six-racks` had a peak unsaved age of 0.39 s.

The first script for an unconfirmed answer did not catch its mutant. The restarted node learned the fence from its peers, and the controller asked it again because its restart had changed the slot's leases.
So the case needs both of those cut, which is why the model, and not the seeds, is the evidence for that rule.

A steady cluster sends no further message. On a busy machine, a writer's periodic check takes 6 µs, and a record of 18 slots has 16 kB and costs about 0.25 ms per node, at each change of its leases or schedule.
The cost on a whole cluster was not measured. If a start's five copies per writer matter, the schedule could be sent without the leases.

## What stays open

**Nodes that are declared lost and return unseen.** With four nodes, let C and D be declared lost, start again, and rejoin before the fence, while no controller reaches them. The fence
completes on A and B. A restarts, merges C and D, and admits the stale epoch. With five nodes it takes three.

No rule can exclude that. A, C and D see the same as when B is down and there is no fence, and then A must rejoin. The controller sees the same as when C and D had rejoined and were then destroyed, and then
the fence must complete. Having each node list the peers that rejoined from it does not tell those apart. A controller that reaches such a node waits for its answer, as before. The model's test has the case as an expected failure.

**Answers must now be simultaneous.** A fence could add up the answers of nodes that were never up together. Now it needs them up for one round trip.
