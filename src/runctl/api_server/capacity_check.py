"""Checks that the servers and disks which work now could still save every slot with a new configuration."""

import asyncio
import math
from collections.abc import AsyncIterator

from runctl.api_server.context import ApiContext
from runctl.capacity.forecast import list_unplaceable_slots
from runctl.model.control import ControlRecord
from runctl.model.directives import Directives
from runctl.model.formatting import format_count
from runctl.model.spec import ClusterSpec
from runctl.protocol.capacity import GetFailedReadouts
from runctl.protocol.cells import GetDrainCapacity
from runctl.protocol.queries import GetServers, ServerState
from runctl.runs.exclusions import collect_fully_excluded_slots, list_active_exclusions


async def list_capacity_hazards(
    context: ApiContext, old_spec: ClusterSpec, spec: ClusterSpec, control: ControlRecord, directives: Directives
) -> AsyncIterator[str]:
    """A change that only adds capacity needs no controller."""
    drained_servers = [*directives.draining_servers, *directives.pending_drains]
    if _may_lower_capacity(old_spec, spec) or _may_raise_demand(old_spec, spec):
        servers = (await context.controller.call(GetServers())).servers
        unavailable = {
            *drained_servers,
            *(server.name for server in servers if server.state is ServerState.DOWN),
        }
        # Without a cell's controller, only the states of the servers are known.
        replies = await context.controller.cells.call_available_cells(context.spec.cell_ids, GetFailedReadouts())
        unavailable.update(*(reply.nodes for reply in replies.values()))
        excluded_slots = collect_fully_excluded_slots(list_active_exclusions(control))
        old_slots, slots = [
            await asyncio.to_thread(list_unplaceable_slots, version, unavailable, excluded_slots)
            for version in (old_spec, spec)
        ]
        if len(slots) > len(old_slots):
            yield (
                f"{format_count(len(slots), 'slot')} would have no capacity and lose data; "
                "stop the run, restore or undrain servers, or add capacity"
            )
    if spec.replica_count > old_spec.replica_count:
        cells = await context.controller.cells.call_all_cells(GetDrainCapacity(drained_servers))
        if len(racks := {rack for cell in cells for rack in cell.storage_racks}) < spec.replica_count:
            yield (
                f"storage works in only {format_count(len(racks), 'rack')}, so replica_count={spec.replica_count} "
                "would stop all capture; restore, undrain or add storage first"
            )


def _may_lower_capacity(old_spec: ClusterSpec, spec: ClusterSpec) -> bool:
    return any(
        (server := spec.servers_by_name.get(old.name)) is None
        or server.slot_capacity < old.slot_capacity
        or (server.bandwidth_bytes_per_s or math.inf) < (old.bandwidth_bytes_per_s or math.inf)
        for old in old_spec.servers
        if old.slot_capacity
    )


def _may_raise_demand(old_spec: ClusterSpec, spec: ClusterSpec) -> bool:
    has_bandwidth_limit = any(server.bandwidth_bytes_per_s for server in spec.servers)
    old_servers = frozenset(old_spec.servers_by_name)
    return any(
        (old := old_spec.slots_by_id.get(slot.slot)) is None
        or (has_bandwidth_limit and slot.dump_bytes_per_s > old.dump_bytes_per_s)
        or not old_spec.cabled_servers.get(slot.slot, old_servers) <= spec.cabled_servers.get(slot.slot, old_servers)
        for slot in spec.slots
    )
