"""Applies `declare-lost` to committed extents. The log reconciler applies it to fences (F3)."""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.etcd.keys import DIRECTIVES
from runctl.etcd.store import Outcome, Transaction
from runctl.log.commit import limit_extent_changes
from runctl.model.blocks import LogId
from runctl.model.extents import (
    Extent,
    StorageReplica,
    clip_extents,
    list_extent_ranges,
    replace_extents,
    select_extents,
)
from runctl.model.gaps import Gap, GapReason
from runctl.model.health import format_names, format_slots
from runctl.model.identifiers import NodeKind, SlotId, Stream
from runctl.model.leases import WriterRole
from runctl.model.spec import parse_storage_node
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange, intersect_ranges
from runctl.protocol.maintenance import CheckDeclareLost, LossEstimate
from runctl.reconciliation.batching import EventPart
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import can_keep_copies, count_writable_domains, list_destroyed_nodes
from runctl.reconciliation.term_store import TermStore
from runctl.slot_control.state.table import SlotTable
from runctl.slot_control.storage.inventory import InventoryTracker
from runctl.slot_control.storage.replication import Replication
from runctl.transport.connection import Connection
from runctl.transport.errors import RefusedError

# Returns the ticks of a range of one log that the archive holds, or None while that is not known.
ArchiveLookup = Callable[[SlotId, Stream, TickRange], list[TickRange] | None]
# Returns the slots with a lease, valid or retired, whose nodeset has a replica for which the argument is true.
LeaseLookup = Callable[[Callable[[StorageReplica], bool]], set[SlotId]]


@dataclass(eq=False)
class LostNodeHandler:
    _store: TermStore
    _membership: Membership
    _slots: SlotTable
    _tracker: InventoryTracker
    _list_archived_ranges: ArchiveLookup
    _list_leased_slots: LeaseLookup

    def __post_init__(self) -> None:
        # The declared nodes that worked again at the latest pass, and whose losses are all recorded.
        self._applied_declarations: set[str] = set()
        # When this term first saw each declaration of a node that has not returned.
        self._declaration_times: dict[str, float] = {}
        self._observe_directives()
        self._store.mirror.get_view(DIRECTIVES).listeners.append(self._observe_directives)

    def check_declaration(self, _: Connection, request: CheckDeclareLost) -> LossEstimate:
        nodes = self._membership.spec.list_nodes(NodeKind.STORAGE)
        names = [node.name for node in nodes if request.server in parse_storage_node(node.name)]
        # A node that has left the configuration may still be listed in leases and extents.
        slots = {name: self._list_affected_slots(name) for name in (*names, f"{NodeKind.STORAGE}-{request.server}")}
        if lost_nodes := [name for name in slots if slots[name] or (name in names and not self._is_serving(name))]:
            return LossEstimate(lost_nodes, sorted(set().union(*slots.values())))
        if not names:
            expected = format_names([node.disk_name for node in nodes])
            raise RefusedError(
                f"{request.server!r} is not a storage server or disk; expected one of {expected}", "not_found"
            )
        raise RefusedError(
            f"the storage of {request.server} works, and none of its data is without a copy; "
            f"to retire it, use `runctl drain {parse_storage_node(names[0])[0]}`"
        )

    def _list_affected_slots(self, node: str) -> set[SlotId]:
        slots = {
            slot
            for (slot, _stream), parts in self._tracker.unsettled.items()
            if any(part.is_unreadable and copy.replica.node == node for part in parts for copy in part.copies)
        }
        if not self._is_serving(node):
            slots.update(self._list_undecided_slots(node))
        return slots

    async def record_returned_nodes(self) -> None:
        """Record in etcd that a declared node works, so that no controller takes its next restart for its loss."""
        directives, revision = self._store.directives, self._store.mirror.get_view(DIRECTIVES).get_revision()
        nodes = tuple(
            node
            for node in directives.lost_nodes
            if (self._may_be_needed(node) if node in directives.returned_nodes else self._has_returned(node))
        )
        if nodes != directives.returned_nodes:
            key, value = DIRECTIVES.build_key(), DIRECTIVES.encode(replace(directives, returned_nodes=nodes))
            await self._store.commit(Transaction({key: revision}, {key: value}))

    def _has_returned(self, node: str) -> bool:
        """A failed disk counts too while it serves ticks that no working node has."""
        member = self._membership.members.get(node)
        if not (member and member.is_alive and member.storage_report):
            return False
        if member.storage_report.is_disk_failed:
            all_sources = (part.list_sources() for parts in self._tracker.unsettled.values() for part in parts)
            return any(
                any(source.name == node for source in sources) and not any(map(can_keep_copies, sources))
                for sources in all_sources
            )
        # A node that stopped just before its declaration still counts as alive, and a heartbeat may be in flight.
        return member.last_heartbeat_time > self._declaration_times[node] + self._membership.timing.heartbeat_interval_s

    def _may_be_needed(self, node: str) -> bool:
        """Once nothing lists a returned node that does not work, `apply` may remove it without another declaration."""
        # All cells share the directives, and one cell cannot tell whether another needs the node.
        if len(self._membership.cluster_spec.cells) > 1:
            return True
        if self._is_serving(node) or self._list_leased_slots(lambda replica: replica.node == node):
            return True
        return self._tracker.count_required_extents(node) > 0 or any(
            copy.replica.node == node
            for parts in self._tracker.unsettled.values()
            for part in parts
            for copy in part.copies
        )

    async def apply_declarations(self, assessed_nodes: Sequence[str], expired_tick: Tick) -> None:
        """`assessed_nodes` are those that were declared lost before the tracker's latest refresh began.

        Ticks from `expired_tick` on were then still in the ring. They are not lost while a writer may save them again.
        """
        lost_nodes = [node for node in assessed_nodes if node in self._store.directives.lost_nodes]
        are_losses_recorded = lost_nodes and await self._record_losses(lost_nodes, expired_tick)
        self._applied_declarations = set(filter(self._can_readmit, lost_nodes)) if are_losses_recorded else set()
        self._observe_directives()

    def list_readmissible_nodes(self) -> list[str]:
        """Return the nodes whose declarations this cell no longer needs. The run controller ends them."""
        membership = self._membership
        return [
            node
            for node in self._store.directives.lost_nodes
            if (node in membership.cluster_spec.nodes_by_name and node not in membership.members)
            or (node in self._applied_declarations and self._can_readmit(node))
        ]

    def _observe_directives(self, *_: object) -> None:
        """If a node is declared lost a second time, its losses must be recorded again."""
        self._applied_declarations.intersection_update(self._store.directives.lost_nodes)
        times, now = self._declaration_times, self._membership.clock.time
        self._declaration_times = {node: times.get(node, now) for node in self._store.directives.absent_nodes}

    async def _record_losses(self, lost_nodes: list[str], expired_tick: Tick) -> bool:
        """Return whether every loss was in the loss index already."""
        lost_extents: dict[LogId, list[Extent]] = {}
        absent_nodes = self._store.directives.absent_nodes
        destroyed_nodes = list_destroyed_nodes(self._membership, self._store.directives)

        def is_lost(part: Replication) -> bool:
            """The declaration of a node that has returned covers only what its working disk reports to lack."""
            responding_nodes = [copy.node for copy in part.copies if copy.node]
            trusted_nodes = [
                node.name for node in responding_nodes if node.boot_id is not None or node.name in absent_nodes
            ]
            return part.is_lost([node for node in lost_nodes if node in destroyed_nodes or node in trusted_nodes])

        for log, parts in self._tracker.unsettled.items():
            lost = [extent for part in parts if is_lost(part) for extent in part.extents]
            archived = self._list_archived_ranges(*log, (MIN_TICK, MAX_TICK)) if lost else []
            if lost := select_extents(lost, archived or []):
                lost_extents[log] = lost

        def build_event_put(logs: list[LogId]) -> dict[str, bytes]:
            slots = tuple(sorted({slot for slot, _ in logs}))
            message = f"saved data of slots {format_slots(slots)} was lost with {format_names(lost_nodes)}"
            return self._store.build_event_put("storage_lost", message, slots=slots)

        await asyncio.gather(
            *(
                self._commit_losses(log, clip_extents(lost, MIN_TICK, expired_tick), EventPart(build_event_put, log))
                for log, lost in lost_extents.items()
            )
        )
        return not lost_extents

    async def _commit_losses(self, log: LogId, lost: list[Extent], event_part: EventPart) -> None:
        """Replace `lost` with gaps, in bounded commits. If one is not applied, the next pass does the rest.

        It stops if a node has given no inventory or has returned meanwhile, because that node may hold the ticks.
        """
        slot, stream = log
        table = self._slots
        while lost and self._tracker.is_search_complete(log) and not table.is_busy(slot):
            committed = table.extents.list_values(slot, stream)
            included = limit_extent_changes(committed, lost)
            ranges, lost = list_extent_ranges(included), lost[len(included) :]
            # The catalogue may not be loaded yet, or may have gained a file with some of these ticks.
            archived = self._list_archived_ranges(slot, stream, (MIN_TICK, MAX_TICK))
            if archived is None or intersect_ranges(ranges, archived):
                break
            gaps = [Gap(*lost_range, GapReason.STORAGE_LOST) for lost_range in ranges]
            extents = replace_extents(committed, ranges, [])
            commit = table.commit_change(table.get_record(slot), {stream: extents}, {stream: gaps}, {}, event_part)
            if await commit is not Outcome.APPLIED:
                break

    def _is_serving(self, node: str) -> bool:
        member = self._membership.members.get(node)
        return member is not None and member.is_serving_storage

    def _list_undecided_slots(self, node: str) -> list[SlotId]:
        return [
            slot
            for slot in self._list_leased_slots(lambda replica: replica.node == node)
            for lease in self._slots.get_record(slot).leases
            if lease.role is WriterRole.RETIRED and any(replica.node == node for replica in lease.nodeset)
        ]

    def _can_readmit(self, node: str) -> bool:
        copies = [copy for parts in self._tracker.unsettled.values() for part in parts for copy in part.copies]
        if not self._is_serving(node) or any(copy.is_held is None for copy in copies if copy.replica.node == node):
            return False
        # With too few other nodes, what a fence has found cannot be copied (F7), so its lease would never be decided.
        is_needed = count_writable_domains(self._tracker.snapshot.nodes.values()) < self._membership.spec.replica_count
        return is_needed or not self._list_undecided_slots(node)
