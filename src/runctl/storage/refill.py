"""Restores the copies that this node's disk may have lost, while no controller does.

A controller that works replaces every lease that lists a restarted node, and repairs the extents. So this runs only
while the node serves a lease that it has rejoined. It ends for this boot once no copy is missing.

A copy keeps its epoch and is no append, so it changes no fence, and a restarted node's answer still proves no absence.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from functools import partial
from random import Random

from msgspec.structs import replace

from runctl.log.refill import Holder, plan_refill
from runctl.model.blocks import LogId, LogRange
from runctl.model.identifiers import Epoch, NodeKind, SlotId
from runctl.model.leases import Lease
from runctl.model.spec import NodeSpec
from runctl.model.ticks import MIN_TICK, TickRange, intersect_ranges
from runctl.node.context import NodeContext
from runctl.protocol.rejoin import GetRefillInventory, RefillInventory
from runctl.protocol.storage import CopyRanges, GetInventory
from runctl.storage.copier import RangeCopier
from runctl.storage.lease_keeper import LeaseKeeper
from runctl.storage.service import StorageService
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

# The time that a controller gets to replace the rejoined leases.
START_DELAY_S = 3.0
# The interval between two scans doubles while nothing can be copied.
MIN_SCAN_INTERVAL_S = 1.0
MAX_SCAN_INTERVAL_S = 8.0
INVENTORY_TIMEOUT_S = 2.0
# Nodes that refill at once learn of each other's copies only from a scan.
MAX_COPY_DURATION_S = 5.0

# By log and source node.
RefillPlan = dict[tuple[LogId, str], list[TickRange]]


class DiskRefiller:
    """Call `run` in a task."""

    def __init__(self, context: NodeContext, service: StorageService, lease_keeper: LeaseKeeper) -> None:
        self._context = context
        self._service = service
        self._lease_keeper = lease_keeper
        self._peers = PeerPool(context.network)
        self._copier = RangeCopier(service, self._peers)
        self._random = Random(context.incarnation)
        self._loop = asyncio.get_running_loop()

    async def build_inventory(self) -> RefillInventory:
        admissions, inventory = self._service.log.index.admissions, await self._service.get_inventory(GetInventory())
        logs = [
            replace(log, admitted=admissions.list_ranges((log.slot, log.stream), MIN_TICK)) for log in inventory.logs
        ]
        return RefillInventory(logs, self._lease_keeper.list_leases())

    async def run(self) -> None:
        await self._lease_keeper.wait_for_rejoin_start()
        with contextlib.closing(self._peers):
            while True:
                had_rejoined_lease = self._lease_keeper.has_rejoined_lease()
                await asyncio.sleep(START_DELAY_S if had_rejoined_lease else MIN_SCAN_INTERVAL_S)
                if had_rejoined_lease and await self._refill_disk():
                    return

    async def _refill_disk(self) -> bool:
        """Return True when no copy is missing, or False when no rejoined lease is left."""
        previous_plan: RefillPlan | None = None
        was_complete, interval_s = False, MIN_SCAN_INTERVAL_S
        while self._lease_keeper.has_rejoined_lease():
            plan, is_complete = await self._scan_peers()
            if previous_plan is not None:
                # An append in flight is on too few nodes as well, but not in two scans.
                missing = {
                    key: common
                    for key, ranges in plan.items()
                    if (common := intersect_ranges(ranges, previous_plan.get(key, [])))
                }
                if was_complete and is_complete and not missing:
                    return True
                has_progress = await self._copy_ranges(missing) or (is_complete and not was_complete)
                interval_s = MIN_SCAN_INTERVAL_S if has_progress else min(2 * interval_s, MAX_SCAN_INTERVAL_S)
            previous_plan, was_complete = plan, is_complete
            await asyncio.sleep(interval_s)
        return False

    async def _scan_peers(self) -> tuple[RefillPlan, bool]:
        """Return what this node should copy, and whether every peer has answered."""
        spec, own_node = self._context.spec, self._context.node
        cell, nodes = spec.find_node_cell(own_node), {node.name: node for node in spec.list_nodes(NodeKind.STORAGE)}
        cell_names = {name for name, node in nodes.items() if spec.find_node_cell(node) == cell}
        leased_names = {replica.node for _, lease in self._lease_keeper.list_leases() for replica in lease.nodeset}
        names = sorted((cell_names | leased_names) & nodes.keys())
        replies = await asyncio.gather(*(self._fetch_inventory(nodes[name]) for name in names))
        silent_names = leased_names - nodes.keys()
        holders: defaultdict[LogId, dict[str, Holder]] = defaultdict(dict)
        leases: defaultdict[SlotId, set[Lease]] = defaultdict(set)
        for name, reply in zip(names, replies, strict=True):
            if reply is None:
                silent_names.add(name)
                continue
            for log in reply.logs:
                holders[log.slot, log.stream][name] = Holder(nodes[name].server.rack, log)
            for slot, lease in reply.leases:
                leases[slot].add(lease)

        def may_copy(slot: SlotId, epoch: Epoch) -> bool:
            """A fence finds a valid lease's ticks only in its nodeset. Committed ticks are found on any node."""
            candidates = {replica.node for lease in leases[slot] if epoch in lease.epochs for replica in lease.nodeset}
            if not candidates and spec.find_slot_cell(slot) == cell:
                candidates = cell_names
            # A silent node may have the copy that seems to be missing, and most restarts lose nothing.
            return own_node.name in candidates and (self._service.log.was_empty or not candidates & silent_names)

        plan: RefillPlan = {}
        for log_id, log_holders in holders.items():
            sources = plan_refill(log_holders, own_node.server.rack, spec.replica_count, partial(may_copy, log_id[0]))
            plan |= {(log_id, source): ranges for source, ranges in sources.items()}
            await asyncio.sleep(0)
        return plan, not silent_names

    async def _fetch_inventory(self, node: NodeSpec) -> RefillInventory | None:
        if node.name == self._context.node.name:
            return await self.build_inventory()
        try:
            return await self._peers.call(node.address, GetRefillInventory(), INVENTORY_TIMEOUT_S)
        except TransportError:
            return None

    async def _copy_ranges(self, plan: RefillPlan) -> bool:
        """Copy for half of the time, in random order, and leave room for a dump. Return whether anything was copied."""
        deadline, copied_ticks = self._loop.time() + MAX_COPY_DURATION_S, 0
        for log_id, source in self._random.sample(list(plan), len(plan)):
            ranges = [LogRange(*log_id, *tick_range) for tick_range in plan[log_id, source]]
            sources = [self._context.spec.nodes_by_name[source].address]
            while ranges and self._service.log.space.has_room_for_dump and (start_time := self._loop.time()) < deadline:
                try:
                    progress = await self._copier.copy_ranges(CopyRanges(ranges, sources))
                except TransportError as error:
                    logger.warning("cannot refill slot=%d stream=%s from source=%s: %s", *log_id, source, error)
                    break
                copied_ticks += progress.copied_ticks
                ranges = progress.missing if progress.copied_ticks else []
                await asyncio.sleep(self._loop.time() - start_time)
        if copied_ticks:
            logger.info("restored the missing copies of %d ticks without a controller", copied_ticks)
        return copied_ticks > 0
