"""The mixture `restarts` of `rack_scenario`: processes and racks fail and return, in two racks at a time."""

import asyncio

from runctl.model.identifiers import NodeKind
from tests.simulation import faults

MAX_FAILED_RACK_COUNT = 2
# A rack counts as recovering for this long after it has returned.
RECOVERY_DURATION_S = 5.0


def list_rack_nodes(cluster, rack, kinds=(NodeKind.READOUT, NodeKind.STORAGE)):
    return [name for name, node in cluster.nodes.items() if node.server.rack == rack and node.kind in kinds]


def fail_with_older_disk(cluster, fault, names):
    """The first storage node to fail like this returns with an empty disk, or with the first half of each file."""
    cluster.damaged_nodes[:] = cluster.damaged_nodes or [name for name in names if name in cluster.disks][:1]
    disks = [cluster.disks[name] for name in names if name in cluster.damaged_nodes]
    snapshots = [{key: data[: len(data) // 2] for key, data in disk.take_snapshot().items()} for disk in disks]
    for _ in fault(cluster, names):
        for disk, snapshot in zip(disks, snapshots, strict=True):
            disk.restore_snapshot(cluster.random.choice([{}, snapshot]))
        yield


def choose_rack_fault(cluster, rack):
    random = cluster.random
    kinds = random.choice([[NodeKind.READOUT], [NodeKind.STORAGE], *[[NodeKind.READOUT, NodeKind.STORAGE]] * 3])
    fault, names = random.choice([faults.cut_power, faults.kill_nodes]), list_rack_nodes(cluster, rack, kinds)
    return fail_with_older_disk(cluster, fault, names) if random.random() < 0.3 else fault(cluster, names)


async def restart_racks(cluster, operator):
    random, working_racks = cluster.random, sorted({cluster.nodes[name].server.rack for name in cluster.disks})

    async def fail_racks_in_turn():
        for _ in range(random.randint(3, 4)):
            await asyncio.sleep(random.choice([0.0, random.uniform(0, 1)]))
            rack = working_racks.pop(random.randrange(len(working_racks)))
            for _ in choose_rack_fault(cluster, rack):
                await asyncio.sleep(random.choice([0.0, 0.5, 3.0, 8.0]) * random.random())
            await asyncio.sleep(RECOVERY_DURATION_S)
            working_racks.append(rack)

    async def send_alert():
        await asyncio.sleep(random.uniform(0, 20))
        await operator.deliver_alert(operator.build_alert(0))

    await asyncio.gather(send_alert(), *(fail_racks_in_turn() for _ in range(MAX_FAILED_RACK_COUNT)))
