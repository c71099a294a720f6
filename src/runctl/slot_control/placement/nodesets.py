"""Which storage nodes a nodeset lists: pure functions of a snapshot.

A nodeset has `replica_count` + SPARE_NODE_COUNT nodes in distinct racks that take dumps, as far as the cluster has
them. If some of them have no space for runs, it also lists nodes that do. Run data thus converges on the last nodes
with space, while dumps stay spread over all. A slow node is replaced only if it is needed as a spare, or for its row.

A dump can take a node's space for runs within seconds, and no controller may be there to change the nodeset then. So it
also lists a copyset and a spare that would still have such space, as far as the cluster has them.
"""

from collections import Counter
from collections.abc import Container, Iterable, Iterator, Sequence

from runctl.model.extents import StorageReplica
from runctl.protocol.storage import Priority
from runctl.reconciliation.servers.storage_nodes import SPARE_NODE_COUNT, LatencyClass, StorageNode

Nodeset = tuple[StorageReplica, ...]


def _takes_dumps(node: StorageNode) -> bool:
    return node.min_priority <= Priority.DUMP and not node.is_draining


def _takes_runs_after_dump(node: StorageNode) -> bool:
    return node.has_room_for_dump and node.min_priority is Priority.RUN and not node.is_draining


class NodesetSelector:
    def __init__(self, nodes: Iterable[StorageNode], replica_count: int) -> None:
        self._nodes = {node.name: node for node in nodes if not node.is_declared_lost}
        self._working_nodes = [node for node in self._nodes.values() if node.boot_id is not None]
        self.writable_node_count = sum(map(_takes_dumps, self._working_nodes))
        # By server: the nodes that can take the first copy of that server's writers.
        self.local_nodes: dict[str | None, list[StorageNode]] = {}
        for node in self._working_nodes:
            if _takes_dumps(node) and node.latency_class < LatencyClass.STALLING:
                self.local_nodes.setdefault(node.server, []).append(node)
        self.replica_count = replica_count
        self._size = replica_count + SPARE_NODE_COUNT
        # A cluster that has the racks for a whole nodeset is meant to survive two, and a smaller one only one.
        has_all_racks = len({node.rack for node in self._nodes.values() if not node.is_draining}) >= self._size
        self._needed_rack_count = replica_count + 1 + has_all_racks
        self._ratings: dict[Nodeset, tuple[int, ...]] = {}
        self._best_nodeset = self._build_nodeset(Counter())
        self._best_rating = self._rate_nodeset(self._best_nodeset)

    def list_working_nodes(self, nodeset: Iterable[StorageReplica]) -> list[StorageNode]:
        pairs = [(self._nodes.get(replica.node), replica) for replica in nodeset]
        return [node for node, replica in pairs if node and node.boot_id is not None and node.replica == replica]

    def can_improve(self, nodeset: Nodeset) -> bool:
        return self._best_rating[0] == self.replica_count and self._rate_nodeset(nodeset) < self._best_rating

    def has_spare_node(self, nodeset: Nodeset, unreachable_nodes: Container[str] = ()) -> bool:
        return self.count_spare_racks(nodeset, unreachable_nodes) > 0

    def count_spare_racks(self, nodeset: Nodeset, unreachable_nodes: Container[str] = ()) -> int:
        nodes = [node for node in self.list_working_nodes(nodeset) if node.latency_class < LatencyClass.STALLING]
        racks = {node.rack for node in nodes if node.name not in unreachable_nodes}
        return len(racks) - self.replica_count

    def can_gain_room(self, nodeset: Nodeset) -> bool:
        """Return whether another nodeset has a copyset that would take runs after a dump, and `nodeset` has none."""
        return (
            self._count_racks_with_room(nodeset) < self.replica_count <= self._count_racks_with_room(self._best_nodeset)
        )

    def _count_racks_with_room(self, nodeset: Nodeset) -> int:
        return len({node.rack for node in self.list_working_nodes(nodeset) if _takes_runs_after_dump(node)})

    def is_ideal(self, nodeset: Nodeset) -> bool:
        return self.has_spare_node(nodeset) and not self.can_improve(nodeset)

    def select_nodeset(self, loads: Counter[str], local_node: StorageNode | None = None) -> Nodeset:
        """Return the best nodeset, or none if too few racks work. `local_node` is first unless that weakens it."""
        if local_node and not self.can_improve(nodeset := self._build_nodeset(loads, [local_node])):
            return nodeset
        nodeset = self._build_nodeset(loads)
        # Among full and slow nodes, `loads` can cost a power row. Such a nodeset would be replaced again and again.
        return self._best_nodeset if self.can_improve(nodeset) else nodeset

    def _build_nodeset(self, loads: Counter[str], first_nodes: Sequence[StorageNode] = ()) -> Nodeset:
        chosen = self.extend_copyset(first_nodes, self._size, Priority.DUMP, loads)
        for_runs = [node for node in chosen if node.min_priority is Priority.RUN]
        if len(for_runs) < len(chosen):
            added = self.extend_copyset(for_runs, len(chosen), Priority.RUN, loads)
            chosen += [node for node in added if node.min_priority is Priority.RUN and node not in chosen]
        chosen += self._select_nodes_with_room(chosen, loads)
        chosen = [node for index, node in enumerate(chosen) if index < self.replica_count or not node.is_draining]
        if len({node.rack for node in chosen}) < self.replica_count:
            return ()
        return tuple(node.replica for node in chosen)

    def _select_nodes_with_room(self, chosen: list[StorageNode], loads: Counter[str]) -> list[StorageNode]:
        """Return the nodes to add to `chosen`, so that a copyset and a spare take runs after a dump."""
        racks = {node.rack for node in chosen if _takes_runs_after_dump(node)}
        added = []
        if len(racks) <= self.replica_count:
            nodes = filter(_takes_runs_after_dump, self._working_nodes)
            for node in sorted(nodes, key=lambda node: (node.latency_class, loads[node.name])):
                if node.rack not in racks and len(racks) <= self.replica_count:
                    racks.add(node.rack)
                    added.append(node)
        return added

    def extend_copyset(
        self, nodes: Sequence[StorageNode], count: int, priority: Priority, loads: Counter[str]
    ) -> list[StorageNode]:
        """Return `nodes` and the best nodes of other racks, up to `count` in all."""
        chosen = list(nodes)

        def rank_node(node: StorageNode) -> tuple[float, ...]:
            shares_row = node.row is not None and node.row in [other.row for other in chosen]
            return node.is_draining, node.min_priority > priority, node.latency_class, shares_row, loads[node.name]

        while len(chosen) < count:
            racks = {node.rack for node in chosen}
            best = min((node for node in self._working_nodes if node.rack not in racks), key=rank_node, default=None)
            if best is None:
                break
            chosen.append(best)
        return chosen

    def _count_fast_domains(self, nodes: Sequence[StorageNode]) -> Iterator[int]:
        """Count the racks and rows that take dumps, and runs, below each latency class, up to what a writer needs."""
        for priority in (Priority.DUMP, Priority.RUN):
            for limit in (LatencyClass.STALLING, LatencyClass.SLOW):
                fast = [node for node in nodes if node.min_priority <= priority and node.latency_class < limit]
                yield min(len({node.rack for node in fast}), self.replica_count + 1)
                yield min(len({node.row or node.rack for node in fast}), self.replica_count)

    def _rate_nodeset(self, nodeset: Nodeset) -> tuple[int, ...]:
        """Higher is better. A node that has just gone silent still counts, unless no copyset works without it."""
        if nodeset not in self._ratings:
            working = self.list_working_nodes(nodeset)
            nodes = [self._nodes[replica.node] for replica in nodeset if replica.node in self._nodes]
            boot_ids = {replica.boot_id for replica in nodeset}
            staying = [
                node for node in nodes if not node.is_draining and (node in working or node.silent_boot_id in boot_ids)
            ]
            domain_sets = [
                {node.rack for node in staying},
                {node.rack for node in staying if node.min_priority <= Priority.DUMP},
                {node.rack for node in staying if node.min_priority is Priority.RUN},
                {node.row or node.rack for node in staying},
            ]
            # A second failure would block the fences while a dead node is listed. But if the others have too few
            # spares, the dead node stays, because writers can use it without a controller once it has returned.
            is_any_gone = sum(not node.is_draining for node in nodes) < len(nodeset)
            needed_count = self.replica_count + 1 if is_any_gone else self._needed_rack_count
            has_needless_node = len(staying) < len(nodeset) and len(domain_sets[0]) >= needed_count
            self._ratings[nodeset] = (
                min(len({node.rack for node in working}), self.replica_count),
                *self._count_fast_domains(staying),
                *(min(len(domains), self._size) for domains in domain_sets),
                min(len({node.rack for node in staying if _takes_runs_after_dump(node)}), self.replica_count + 1),
                -sum(node.is_draining for node in nodes),
                not has_needless_node,
            )
        return self._ratings[nodeset]
