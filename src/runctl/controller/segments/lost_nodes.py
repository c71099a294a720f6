"""Applies `declare-lost` to sealed segments. Owners apply it to the segments that they are recovering (S6)."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from runctl.controller.context import ActiveContext
from runctl.controller.segments.inventory import InventoryTracker
from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import Outcome, Transaction
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.ticks import subtract_ranges
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError


class LostNodeHandler:
    def __init__(self, context: ActiveContext, tracker: InventoryTracker) -> None:
        self._context = context
        self._tracker = tracker
        context.router.add(CheckDeclareLost, self._check_declaration)

    async def apply_declarations(self, assessed_nodes: Sequence[str]) -> None:
        """`assessed_nodes` are those that were declared lost before the tracker's latest refresh began."""
        lost_nodes = [node for node in assessed_nodes if node in self._context.directives.lost_nodes]
        if lost_nodes and await self._record_losses(lost_nodes):
            await self._readmit_nodes([node for node in lost_nodes if self._has_returned(node)])

    async def _record_losses(self, lost_nodes: list[str]) -> bool:
        """Return whether every loss is in the loss index."""
        context = self._context
        losses: defaultdict[tuple[SlotId, Stream], list[Gap]] = defaultdict(list)
        for segment_id, replication in self._tracker.unsettled.items():
            for lost_range in replication.find_lost_ranges(lost_nodes):
                archived = context.list_archived_ranges(segment_id.slot, segment_id.stream, lost_range)
                if archived is None:
                    return False
                for gap_range in subtract_ranges([lost_range], archived):
                    losses[segment_id.slot, segment_id.stream].append(Gap(*gap_range, GapReason.STORAGE_LOST))
        commits = [context.batches.submit(context.losses.build_insertion(*log, gaps)) for log, gaps in losses.items()]
        outcomes = await asyncio.gather(*commits)
        applied = [slot for (slot, _), outcome in zip(losses, outcomes, strict=True) if outcome is Outcome.APPLIED]
        if applied:
            message = f"saved data of slots {format_slots(applied)} was lost with {format_names(lost_nodes)}"
            context.record_event("storage_lost", message, slots=tuple(sorted(set(applied))))
        return len(applied) == len(losses)

    def _is_serving(self, node: str) -> bool:
        member = self._context.membership.members.get(node)
        return member is not None and member.is_serving_storage

    def _has_returned(self, node: str) -> bool:
        copies = [copy for replication in self._tracker.unsettled.values() for copy in replication.copies]
        return self._is_serving(node) and all(copy.missing is not None for copy in copies if copy.replica.node == node)

    async def _readmit_nodes(self, nodes: list[str]) -> None:
        """A declaration ends when its node works again, so that it never applies to a later, ordinary outage."""
        if not nodes:
            return
        context, key = self._context, DIRECTIVES.build_key()
        remaining = tuple(node for node in context.directives.lost_nodes if node not in nodes)
        puts = {key: DIRECTIVES.encode(replace(context.directives, lost_nodes=remaining))}
        result = await context.commit(Transaction({key: context.mirror.get_view(DIRECTIVES).get_revision()}, puts))
        if result.outcome is Outcome.APPLIED:
            context.record_event("storage_readmitted", f"{format_names(nodes)} works and is no longer declared lost")

    def _check_declaration(self, _: Connection, request: CheckDeclareLost) -> LossEstimate:
        context, node = self._context, f"{NodeKind.STORAGE}-{request.server}"
        chains = [chain for record in context.slot_records.values() for chain in record.chains.values()]
        segments = [replication.segment for replication in self._tracker.unsettled.values() if replication.unavailable]
        segments += [chain.unlinked[0] for chain in chains if chain.unlinked]
        slots = {segment.id.slot for segment in segments if node in segment.list_nodes()}
        if not slots and node not in context.spec.nodes_by_name:
            names = format_names([item.server.name for item in context.spec.list_nodes(NodeKind.STORAGE)])
            raise RefusedError(f"{request.server!r} is not a storage server; expected one of {names}", "not_found")
        if not slots and self._is_serving(node):
            raise RefusedError(
                f"the storage node of server {request.server} works, and none of its data is without a copy; "
                f"to retire it, use `runctl drain {request.server}`"
            )
        return LossEstimate(node, sorted(slots))
