"""Restores the copies that this node's disk may have lost, while no controller does.

A controller that works replaces every lease that lists a restarted node, and repairs the extents. So this runs only
while the node serves a lease that it has rejoined, or while no controller works and none has finished that repair.
It ends for this boot once no copy is missing.

A copy keeps its epoch and is no append, so it changes no fence, and a restarted node's answer still proves no absence.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from random import Random

from msgspec.structs import replace

from runctl.log.refill import Holder, plan_refill
from runctl.model.blocks import LogId, LogRange
from runctl.model.identifiers import Epoch, NodeKind, SlotId
from runctl.model.leases import Lease
from runctl.model.spec import NodeSpec
from runctl.model.ticks import MIN_TICK, TickRange, intersect_ranges, subtract_ranges
from runctl.node.context import NodeContext
from runctl.protocol.rejoin import GetRefillInventory, RefillInventory
from runctl.protocol.storage import CopyRanges, GetInventory, StorageSettings
from runctl.storage.copier import RangeCopier
from runctl.storage.lease_keeper import LeaseKeeper
from runctl.storage.records import AdmissionRecord
from runctl.storage.service import StorageService
from runctl.transport.errors import TransportError
from runctl.transport.peers import PeerPool

logger = logging.getLogger(__name__)

# The time that a controller gets to replace the rejoined leases.
START_DELAY_S = 3.0
# Without a reply to GetStorageSettings for this long, the node assumes that no controller repairs.
CONTROLLER_TIMEOUT_S = 4.0
# The interval between two scans doubles while nothing can be copied.
MIN_SCAN_INTERVAL_S = 1.0
MAX_SCAN_INTERVAL_S = 8.0
INVENTORY_TIMEOUT_S = 2.0
# Nodes that refill at once learn of each other's copies only from a scan.
MAX_COPY_DURATION_S = 5.0

# By log, epoch and source node.
RefillPlan = dict[tuple[LogId, Epoch, str], list[TickRange]]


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
        self._is_repair_pending = True
        # When a controller that could commit last answered, or else when this node started.
        self._controller_reply_time = self._loop.time()

    def accept_settings(self, settings: StorageSettings) -> None:
        if settings.is_store_reachable:
            self._is_repair_pending, self._controller_reply_time = settings.is_repair_pending, self._loop.time()

    async def build_inventory(self) -> RefillInventory:
        admissions, inventory = self._service.log.index.admissions, await self._service.get_inventory(GetInventory())
        logs = [
            replace(log, admitted=admissions.list_ranges((log.slot, log.stream), MIN_TICK)) for log in inventory.logs
        ]
        return RefillInventory(logs, self._lease_keeper.list_leases())

    async def run(self) -> None:
        self._controller_reply_time = self._loop.time()
        with contextlib.closing(self._peers):
            while True:
                was_due = self._is_refill_due()
                await asyncio.sleep(START_DELAY_S if was_due else MIN_SCAN_INTERVAL_S)
                if was_due and await self._refill_disk():
                    return

    def _is_refill_due(self) -> bool:
        is_controller_absent = self._loop.time() - self._controller_reply_time > CONTROLLER_TIMEOUT_S
        return (self._is_repair_pending and is_controller_absent) or self._lease_keeper.has_rejoined_lease()

    async def _refill_disk(self) -> bool:
        """Return True when no copy is missing, or False when a controller has taken over."""
        previous_plan: RefillPlan | None = None
        was_complete, interval_s = False, MIN_SCAN_INTERVAL_S
        while self._is_refill_due():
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
        nodes, own_leases = (
            {node.name: node for node in spec.list_nodes(NodeKind.STORAGE)},
            self._lease_keeper.list_leases(),
        )
        # A lease of another cell shows that this node is on loan, so that cell's controller will search it.
        cells = {spec.find_node_cell(own_node), *(spec.find_slot_cell(slot) for slot, _ in own_leases)}
        cell_names = {name for name, node in nodes.items() if spec.find_node_cell(node) in cells}
        leased_names = {replica.node for _, lease in own_leases for replica in lease.nodeset}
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
            """A silent node may have the copy that seems to be missing, but an older disk looks the same.

            So the members of its nodesets copy anyway. Other nodes wait, or its data would take the room for their own.
            """
            nodeset = {replica.node for lease in leases[slot] if epoch in lease.epochs for replica in lease.nodeset}
            return own_node.name in nodeset or nodeset.isdisjoint(silent_names)

        plan: RefillPlan = {}
        for log_id, log_holders in holders.items():
            if spec.find_slot_cell(slot := log_id[0]) in cells:
                sources = plan_refill(
                    log_holders, own_node.name, own_node.server.rack, spec.replica_count, leases[slot]
                )
                plan |= {
                    (log_id, epoch, source): ranges
                    for (epoch, source), ranges in sources.items()
                    if may_copy(slot, epoch)
                }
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
        for (log_id, epoch, source), planned_ranges in self._random.sample(list(plan.items()), len(plan)):
            ranges = [LogRange(*log_id, *tick_range) for tick_range in planned_ranges]
            sources = [self._context.spec.nodes_by_name[source].address]
            while ranges and self._service.log.space.has_room_for_dump and (start_time := self._loop.time()) < deadline:
                try:
                    progress = await self._copier.copy_ranges(CopyRanges(ranges, sources))
                    await self._record_admissions(log_id, epoch, planned_ranges)
                except TransportError as error:
                    logger.warning("cannot refill slot=%d stream=%s from source=%s: %s", *log_id, source, error)
                    break
                copied_ticks += progress.copied_ticks
                ranges = progress.missing if progress.copied_ticks else []
                await asyncio.sleep(self._loop.time() - start_time)
        if copied_ticks:
            logger.info("restored the missing copies of %d ticks without a controller", copied_ticks)
        return copied_ticks > 0

    async def _record_admissions(self, log_id: LogId, epoch: Epoch, ranges: list[TickRange]) -> None:
        """Record that `epoch` has appended the held ticks of `ranges`, whose chunks may be those of another epoch."""
        index = self._service.log.index
        other_ranges = [
            (held.start_tick, held.end_tick) for held in index.describe_log(log_id).held if held.epoch != epoch
        ]
        admitted_ranges = index.admissions.list_ranges(log_id, MIN_TICK).get(epoch, [])
        unrecorded = subtract_ranges(intersect_ranges(ranges, other_ranges), admitted_ranges)
        if records := [AdmissionRecord(log_id, epoch, *tick_range) for tick_range in unrecorded]:
            await self._service.committer.submit_write(lambda batch: batch.add_admissions(records))
