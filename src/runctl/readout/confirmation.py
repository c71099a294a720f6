"""Checks a writer's epochs with storage before the writer confirms a window.

An idle writer appends nothing, so storage never refuses it. If it is evicted while it is cut off from the controllers,
it goes on believing that its leases are valid, and would confirm a window of which it can save nothing. The storage
nodes know better, because the eviction fenced them, and they answer while the control plane is down.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Mapping

from runctl.model.control import Alert
from runctl.model.identifiers import SlotId
from runctl.model.leases import Lease, WriterRole
from runctl.node.signals import Broadcast
from runctl.protocol.windows import CheckEpochs, EpochStatus, SlotEpoch
from runctl.transport.connection import Connection
from runctl.transport.errors import TransportError

# Shorter than the agent's timeout, so that one slot with a silent nodeset does not hide the others' confirmations.
EPOCH_CHECK_TIMEOUT_S = 0.4


def is_lease_admitted(slot: SlotId, lease: Lease, statuses: Mapping[str, EpochStatus]) -> bool:
    """Return whether `statuses`, which are keyed by node, show a copyset that would admit an append of `lease`."""
    admitting_racks = set()
    for replica in lease.nodeset:
        status = statuses.get(replica.node)
        if status and status.boot_id == replica.boot_id and SlotEpoch(slot, lease.epoch) not in status.retired_epochs:
            admitting_racks.add(replica.rack)
    return len(admitting_racks) >= lease.replica_count


def select_leases(leases: Mapping[SlotId, Lease], slots: list[SlotId] | None) -> dict[SlotId, Lease]:
    """Return the leases of `slots`, or with None those of an owner."""
    if slots is None:
        return {slot: lease for slot, lease in leases.items() if lease.role is WriterRole.OWNER}
    return {slot: leases[slot] for slot in slots if slot in leases}


async def confirm_leases(
    leases: Mapping[SlotId, Lease], get_connection: Callable[[str], Connection | None], alert: Alert | None
) -> list[SlotId]:
    """Return the slots of those `leases` that storage admits. Each storage node gets one request.

    It carries `alert`, because a controller can fence a lease only if it reaches a node that has admitted it.
    """
    epochs_by_node: defaultdict[str, list[SlotEpoch]] = defaultdict(list)
    for slot, lease in leases.items():
        for replica in lease.nodeset:
            epochs_by_node[replica.node].append(SlotEpoch(slot, lease.epoch))
    statuses: dict[str, EpochStatus] = {}
    pending_nodes, call_ended = set(epochs_by_node), Broadcast()

    async def query_node(node: str) -> None:
        if connection := get_connection(node):
            check = CheckEpochs(epochs_by_node[node], alert)
            with contextlib.suppress(TransportError):
                statuses[node] = await connection.call(check, EPOCH_CHECK_TIMEOUT_S)
        pending_nodes.remove(node)
        call_ended.notify()

    def list_admitted_slots() -> list[SlotId]:
        return [slot for slot, lease in leases.items() if is_lease_admitted(slot, lease, statuses)]

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(query_node(node)) for node in epochs_by_node]
        await call_ended.wait_until(lambda: not pending_nodes or len(list_admitted_slots()) == len(leases))
        for task in tasks:
            task.cancel()
    return list_admitted_slots()
