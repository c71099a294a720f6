"""What an extent needs in order to have `replica_count` copies: pure functions of a snapshot.

Invariant: a node becomes a replica only for ticks that it has reported to hold, and leaves an extent only when
`replica_count` others have.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

from runctl.model.extents import Extent, StorageReplica
from runctl.model.ticks import Tick, TickSet
from runctl.reconciliation.servers.storage_nodes import (
    StorageNode,
    can_keep_copies,
    can_receive_copies,
    count_writable_domains,
    get_failure_domain,
)


class NodeAnswer(NamedTuple):
    """What one boot of a node has reported about one log. It says nothing about other ticks."""

    replica: StorageReplica
    held: TickSet
    missing: TickSet

    def check_tick(self, tick: Tick) -> bool | None:
        """Return whether the node holds `tick`, or None if it has not said."""
        if tick in self.held:
            return True
        return False if tick in self.missing else None


class Copy(NamedTuple):
    replica: StorageReplica
    # None if the node does not respond or has left the configuration.
    node: StorageNode | None
    # None until the node's current boot has answered.
    is_held: bool | None


@dataclass(frozen=True)
class Replication:
    """Parts of one log's extents that list the same replicas, and of which each node holds all or nothing."""

    # In tick order.
    extents: list[Extent]
    copies: list[Copy]
    replica_count: int
    # False while too few power rows have storage. Copies are then only in distinct racks.
    separates_rows: bool = True

    @property
    def is_unreadable(self) -> bool:
        """This is false while a responding node has yet to answer."""
        return all(copy.node is None or copy.is_held is False for copy in self.copies)

    @property
    def intact_copies(self) -> list[Copy]:
        """A node that has not restarted since it synced its copy is presumed intact until it answers."""
        return [
            copy
            for copy in self.copies
            if copy.node and copy.node.boot_id == copy.replica.boot_id and copy.is_held is not False
        ]

    @property
    def is_copy_missing(self) -> bool:
        """Copies in one failure domain count once."""
        domains = {get_failure_domain(copy.node, self.separates_rows) for copy in self.intact_copies if copy.node}
        return len(domains) < self.replica_count

    @property
    def is_replicated(self) -> bool:
        return len(self._select_final_replicas()) == self.replica_count

    @property
    def is_settled(self) -> bool:
        return self.is_replicated and self.select_replicas() == self.extents[0].replicas

    def list_sources(self) -> list[StorageNode]:
        return [copy.node for copy in self.copies if copy.node and copy.is_held]

    def list_incomplete_nodes(self) -> list[StorageNode]:
        return [copy.node for copy in self.copies if copy.node and copy.is_held is False]

    def list_targets(self, candidates: Iterable[StorageNode]) -> list[StorageNode]:
        """Return those of `candidates` that can take one more copy, if one is needed."""
        used_domains = {
            get_failure_domain(copy.node, self.separates_rows)
            for copy in self.copies
            if copy.node and can_keep_copies(copy.node) and copy.is_held is not False
        }
        if len(used_domains) >= self.replica_count or not self.list_sources():
            return []
        return [
            node
            for node in candidates
            if can_receive_copies(node) and get_failure_domain(node, self.separates_rows) not in used_domains
        ]

    def select_replicas(self) -> tuple[StorageReplica, ...]:
        """Return the replicas that etcd should list for `extents`."""
        return tuple(self._select_final_replicas() if self.is_replicated else [copy.replica for copy in self.copies])

    def is_lost(self, lost_nodes: Collection[str]) -> bool:
        """Ticks are lost only by an operator's declaration, and only once no silent or failed node could hold them."""
        undeclared = [copy for copy in self.copies if copy.replica.node not in lost_nodes]
        is_certain = all(copy.node and copy.node.boot_id is not None for copy in undeclared)
        return self.is_unreadable and is_certain and len(undeclared) < len(self.copies)

    def _select_final_replicas(self) -> list[StorageReplica]:
        by_domain: dict[tuple[str, str], StorageReplica] = {}
        for copy in self.copies:
            if copy.node and can_keep_copies(copy.node) and copy.is_held:
                by_domain.setdefault(get_failure_domain(copy.node, self.separates_rows), copy.replica)
        return list(by_domain.values())[: self.replica_count]


class StorageSnapshot:
    def __init__(self, responding_nodes: Iterable[StorageNode], replica_count: int) -> None:
        # It includes the nodes with a failed disk, which still serve reads.
        self.nodes = {node.name: node for node in responding_nodes}
        self._replica_count = replica_count
        self._separates_rows = count_writable_domains(self.nodes.values(), True) >= replica_count

    def __eq__(self, other: object) -> bool:
        return isinstance(other, StorageSnapshot) and vars(self) == vars(other)

    def is_working(self, replica: StorageReplica) -> bool:
        return replica.node in self.nodes and self.nodes[replica.node].boot_id == replica.boot_id

    def has_enough_copies(self, replicas: Collection[StorageReplica]) -> bool:
        """Return whether the working `replicas` are in `replica_count` failure domains."""
        nodes = [self.nodes[replica.node] for replica in replicas if self.is_working(replica)]
        return len({get_failure_domain(node, self._separates_rows) for node in nodes}) >= self._replica_count

    def is_valid_copyset(self, replicas: Collection[StorageReplica]) -> bool:
        nodes = [self.nodes[replica.node] for replica in replicas if self.is_working(replica)]
        domains = {get_failure_domain(node, self._separates_rows) for node in nodes if can_keep_copies(node)}
        return len(domains) == len(replicas) == self._replica_count

    def assess_extents(self, extents: Sequence[Extent], answers: Mapping[str, NodeAnswer]) -> list[Replication]:
        """Split one log's sorted `extents` wherever their holders change, and group the parts by their holders.

        `answers` must be from the current boots of responding nodes.
        """
        if not extents:
            return []
        bounds = extents[0].start_tick, extents[-1].end_tick
        tick_sets = [ticks for answer in answers.values() for ticks in (answer.held, answer.missing)]
        boundaries = sorted(
            {tick for ticks in tick_sets for part in ticks.list_present_ranges(*bounds) for tick in part}
        )
        groups: defaultdict[tuple[tuple[StorageReplica, ...], tuple[bool | None, ...]], list[Extent]] = defaultdict(
            list
        )
        for extent in extents:
            inner = boundaries[bisect_right(boundaries, extent.start_tick) : bisect_left(boundaries, extent.end_tick)]
            for start_tick, end_tick in pairwise([extent.start_tick, *inner, extent.end_tick]):
                states = tuple([answer.check_tick(start_tick) for answer in answers.values()])
                groups[extent.replicas, states].append(Extent(start_tick, end_tick, extent.epoch, extent.replicas))
        return [
            Replication(
                parts,
                self._list_copies(replicas, parts[0].start_tick, answers),
                self._replica_count,
                self._separates_rows,
            )
            for (replicas, _), parts in groups.items()
        ]

    def _list_copies(
        self, replicas: Iterable[StorageReplica], tick: Tick, answers: Mapping[str, NodeAnswer]
    ) -> list[Copy]:
        copies = {replica.node: Copy(replica, self.nodes.get(replica.node), None) for replica in replicas}
        for name, answer in answers.items():
            is_held = answer.check_tick(tick)
            if is_held:
                copies[name] = Copy(answer.replica, self.nodes[name], True)
            elif name in copies:
                copies[name] = copies[name]._replace(is_held=is_held)
        return list(copies.values())
