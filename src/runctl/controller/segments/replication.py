"""What one segment needs in order to have `replica_count` copies: pure functions of a snapshot.

Invariant: a node becomes a replica only when its copy is verified to be complete, and leaves a segment's record only
when `replica_count` others are.
"""

import hashlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from runctl.model.segments import Replica, Segment
from runctl.model.ticks import TickRange, subtract_ranges
from runctl.protocol.leases import StorageNode
from runctl.protocol.storage import Priority


def get_failure_domain(node: StorageNode, separates_rows: bool) -> tuple[str, str]:
    return ("row", node.row) if node.row and separates_rows else ("rack", node.rack)


def can_keep_copies(node: StorageNode) -> bool:
    return node.boot_id is not None and not node.is_draining and not node.is_declared_lost


def can_receive_copies(node: StorageNode) -> bool:
    return can_keep_copies(node) and node.min_priority is Priority.RUN


def count_writable_domains(nodes: Iterable[StorageNode], separates_rows: bool = False) -> int:
    return len({get_failure_domain(node, separates_rows) for node in nodes if can_receive_copies(node)})


@dataclass(frozen=True, slots=True)
class Copy:
    replica: Replica
    # None if the node does not respond or has left the configuration.
    node: StorageNode | None
    # The required ticks that the node lacks. None until its current boot has answered.
    missing: list[TickRange] | None


@dataclass(frozen=True)
class Replication:
    segment: Segment
    # The segment's saved ticks, except those that are trimmed or recorded as `storage_lost`.
    required: list[TickRange]
    copies: list[Copy]
    replica_count: int
    # False while too few power rows have storage. Copies are then only in distinct racks.
    separates_rows: bool = True

    @cached_property
    def unavailable(self) -> list[TickRange]:
        """The required ticks that no responding node holds. It is empty while a node has yet to answer."""
        if any(copy.node and copy.missing is None for copy in self.copies):
            return []
        answers = [copy.missing for copy in self.copies if copy.missing is not None]
        held = [held_range for missing in answers for held_range in subtract_ranges(self.required, missing)]
        return subtract_ranges(self.required, held)

    @cached_property
    def intact_copies(self) -> list[Copy]:
        """A node that has not restarted since it synced its copy is presumed intact until it answers."""
        return [
            copy
            for copy in self.copies
            if copy.node and copy.node.boot_id is not None
            if copy.missing == []
            or (copy.missing is None and Replica(copy.node.name, copy.node.boot_id) in self.segment.replicas)
        ]

    @cached_property
    def is_copy_missing(self) -> bool:
        expected_count = self.replica_count if self.segment.is_sealed else len(self.segment.replicas)
        return bool(self.required) and len(self.intact_copies) < expected_count

    @property
    def is_replicated(self) -> bool:
        return len(self._list_final_replicas()) == self.replica_count

    @cached_property
    def is_settled(self) -> bool:
        return not self.required or (self.is_replicated and self.build_record() == self.segment)

    def list_incomplete_nodes(self) -> list[StorageNode]:
        """Return the nodes whose copy can be improved in place."""
        return [
            copy.node
            for copy in self.copies
            if copy.node and can_receive_copies(copy.node) and copy.missing and copy.missing != self.unavailable
        ]

    def choose_new_node(self, nodes: Sequence[StorageNode], attempt: int) -> StorageNode | None:
        """Return a node for one more copy, if one is needed. It is stable, so an interrupted copy resumes."""
        used_domains = {
            get_failure_domain(copy.node, self.separates_rows)
            for copy in self.copies
            if copy.node and can_keep_copies(copy.node) and (can_receive_copies(copy.node) or not copy.missing)
        }
        if len(used_domains) >= self.replica_count or self.unavailable == self.required:
            return None
        return min(
            (
                node
                for node in nodes
                if can_receive_copies(node) and get_failure_domain(node, self.separates_rows) not in used_domains
            ),
            key=lambda node: hashlib.sha256(f"{self.segment.id} {attempt} {node.name}".encode()).digest(),
            default=None,
        )

    def build_record(self) -> Segment:
        """Return the segment with the nodes that etcd should list."""
        final = self._list_final_replicas()
        if len(final) == self.replica_count:
            return replace(self.segment, replicas=final, partial_nodes=())
        replicas = tuple(
            copy.replica for copy in self.copies if copy.missing == [] or copy.replica in self.segment.replicas
        )
        partial_nodes = tuple(copy.replica.node for copy in self.copies if copy.replica not in replicas)
        return replace(self.segment, replicas=replicas, partial_nodes=partial_nodes)

    def _list_final_replicas(self) -> tuple[Replica, ...]:
        by_domain: dict[tuple[str, str], Replica] = {}
        for copy in self.copies:
            if copy.node and can_keep_copies(copy.node) and copy.missing == []:
                by_domain.setdefault(get_failure_domain(copy.node, self.separates_rows), copy.replica)
        return tuple(by_domain.values())[: self.replica_count]

    def find_lost_ranges(self, lost_nodes: Sequence[str]) -> list[TickRange]:
        """Ticks are lost only by an operator's declaration, and only once no silent or failed node could hold them."""
        is_declared = any(copy.replica.node in lost_nodes for copy in self.copies)
        is_certain = all(
            (copy.node and copy.node.boot_id is not None) or copy.replica.node in lost_nodes for copy in self.copies
        )
        return self.unavailable if is_declared and is_certain else []
