# Racks that returned after the control plane had failed were in no nodeset

A tester found it on five racks. Two lost power, and the controller replaced every nodeset by the three nodes that were left. Then the control plane failed, both racks returned, and two others failed.
Three racks ran throughout, but only one was in any nodeset: 6 to 11 slots lost 115 to 203 slot-seconds, in 3 of 3 trials. With the control plane cut before the first failure, nothing was lost.

A dead node left its nodeset as soon as the others had one spare, because a second dead node blocks the fences. That rule dates from when one rack was the promise.

| Option | Verdict |
|---|---|
| Pad each new nodeset with dead nodes | It needs boot IDs that a new controller may never have heard. Not built. |
| A writer adds nodes to its own lease | It changes F3, and needs a new model. Not built. |
| With five racks or more, a dead node stays until the others have two spares | Chosen. A process keeps its nodeset for all its leases, so nothing has to be padded. |

The tester's script then lost nothing (one trial), and `test_racks_that_return_after_the_control_plane_has_failed_replace_two_others` fails without the change.

It costs this: while two of exactly five racks are down, the leases that are retired meanwhile stay listed, up to eight per slot in that trial. The leases from before the failure already blocked every gap then. `declare-lost` removes the
nodes as before. A controller that is elected during the failure keeps the leases' nodesets too, but a process without any lease gets only working nodes.

## Two empty disks

The same tester wiped two disks 15 s apart without a control plane, and five slots lost a dump. A node that rejoined copied fences and no data, and only a cell controller repaired. F1 allows that loss, but the guarantees
said that any server may return with an empty disk. That sentence was wrong, and now names the exception. Repair without a controller was not attempted at first: the extents that say what a node held are in etcd, and a copy seemed to count only once it is committed there.
A restarted node now [refills its disk from its peers](../refill.md).
