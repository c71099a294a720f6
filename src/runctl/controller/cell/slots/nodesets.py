"""Which storage nodes a lease lists: pure functions of a snapshot.

A nodeset has `replica_count` + SPARE_NODE_COUNT nodes in distinct racks that take dumps, as far as the cluster has
them. If some of them have no space for runs, it also lists nodes that do. Run data thus converges on the last nodes
with space, while dumps stay spread over all. A slow node is replaced only if it is needed as a spare, or for its row.

A dump can take a node's space for runs within seconds, and no controller may be there to change the nodeset then. So it
also lists a copyset and a spare that would still have such space, as far as the cluster has them.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence

from runctl.controller.servers.storage_nodes import SPARE_NODE_COUNT, LatencyClass, StorageNode
from runctl.model.extents import StorageReplica
from runctl.model.identifiers import SlotId
from runctl.protocol.storage import Priority

# The load of a slot on a node of its first copyset, relative to that on a spare node.
COPYSET_WEIGHT = 8

Nodeset = tuple[StorageReplica, ...]


def _takes_runs_after_dump(node: StorageNode) -> bool:
    return node.has_room_for_dump and node.min_priority is Priority.RUN and not node.is_draining


class NodesetSelector:
    def __init__(self, nodes: Iterable[StorageNode], replica_count: int) -> None:
        self._nodes = {node.name: node for node in nodes if not node.is_declared_lost}
        self._working_nodes = [node for node in self._nodes.values() if node.boot_id is not None]
        self.replica_count = replica_count
        self._size = replica_count + SPARE_NODE_COUNT
        self._ratings: dict[Nodeset, tuple[int, ...]] = {}
        self._best_nodeset = self._build_nodeset(Counter(), "")
        self._best_rating = self._rate_nodeset(self._best_nodeset)

    def list_working_nodes(self, nodeset: Iterable[StorageReplica]) -> list[StorageNode]:
        pairs = [(self._nodes.get(replica.node), replica) for replica in nodeset]
        return [node for node, replica in pairs if node and node.boot_id is not None and node.replica == replica]

    def can_improve(self, nodeset: Nodeset) -> bool:
        return self._best_rating[0] == self.replica_count and self._rate_nodeset(nodeset) < self._best_rating

    def has_spare_node(self, nodeset: Nodeset, unreachable_nodes: Container[str] = ()) -> bool:
        nodes = [node for node in self.list_working_nodes(nodeset) if node.latency_class < LatencyClass.STALLING]
        racks = {node.rack for node in nodes if node.name not in unreachable_nodes}
        return len(racks) > self.replica_count

    def is_ideal(self, nodeset: Nodeset) -> bool:
        return self.has_spare_node(nodeset) and not self.can_improve(nodeset)

    def select_nodeset(self, loads: Counter[str], writer_domain: str, writer_server: str = "") -> Nodeset:
        """Return the best nodeset, or none if too few racks work.

        The first copyset avoids `writer_domain`, so that a standby that starts does not meet a dead node too.
        """
        nodeset = self._build_nodeset(loads, writer_domain)
        # Among full and slow nodes, `loads` can cost a power row. Such a nodeset would be replaced again and again.
        nodeset = self._best_nodeset if self.can_improve(nodeset) else nodeset
        return self._include_local_node(nodeset, loads, writer_server)

    def _build_nodeset(self, loads: Counter[str], writer_domain: str) -> Nodeset:
        chosen = self.extend_copyset([], self._size, Priority.DUMP, loads, writer_domain)
        for_runs = [node for node in chosen if node.min_priority is Priority.RUN]
        if len(for_runs) < len(chosen):
            added = self.extend_copyset(for_runs, len(chosen), Priority.RUN, loads, writer_domain)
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

    def _include_local_node(self, nodeset: Nodeset, loads: Counter[str], writer_server: str) -> Nodeset:
        """Replace a spare node with a node of `writer_server`, unless that lowers the rating of `nodeset`.

        A writer whose link is saturated then keeps one copy on its own server, and sends one fewer.
        """
        local_nodes = [node for node in self._working_nodes if node.server == writer_server]
        if any(node.replica in nodeset for node in local_nodes):
            return nodeset
        for node in sorted(local_nodes, key=lambda node: loads[node.name]):
            for index in reversed(range(self.replica_count, len(nodeset))):
                changed = (*nodeset[:index], *nodeset[index + 1 :], node.replica)
                if self._rate_nodeset(changed) >= self._rate_nodeset(nodeset):
                    return changed
        return nodeset

    def extend_copyset(
        self, nodes: Sequence[StorageNode], count: int, priority: Priority, loads: Counter[str], avoided_domain: str
    ) -> list[StorageNode]:
        """Return `nodes` and the best nodes of other racks, up to `count` in all."""
        chosen = list(nodes)

        def rank_node(node: StorageNode) -> tuple[float, ...]:
            shares_row = node.row is not None and node.row in [other.row for other in chosen]
            is_avoided = (node.row or node.rack) == avoided_domain
            return (
                node.is_draining,
                node.min_priority > priority,
                node.latency_class,
                shares_row,
                is_avoided,
                loads[node.name],
            )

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
            # A second failure would block the fences while a dead node is listed. But if the others have no spare, the
            # dead node stays, because writers can use it at once if it was only cut off.
            dead_count = len(nodeset) - len(staying)
            has_needless_node = dead_count > 0 and len(domain_sets[0]) > self.replica_count
            self._ratings[nodeset] = (
                min(len({node.rack for node in working}), self.replica_count),
                *self._count_fast_domains(staying),
                *(min(len(domains), self._size) for domains in domain_sets),
                min(len({node.rack for node in staying if _takes_runs_after_dump(node)}), self.replica_count + 1),
                -sum(node.is_draining for node in nodes),
                not has_needless_node,
            )
        return self._ratings[nodeset]


class NodesetAllocator:
    """Gives all the slots of one process the same nodeset, so that one message per node carries them all."""

    def __init__(self, selector: NodesetSelector) -> None:
        self.selector = selector
        # Each slot's owner node and nodeset, and the same by owner node.
        self._entries: dict[SlotId, tuple[str, Nodeset]] = {}
        self._nodesets_by_writer: defaultdict[str, dict[SlotId, Nodeset]] = defaultdict(dict)
        # The rates of the slots that use each nodeset.
        self._rates: dict[Nodeset, dict[SlotId, int]] = {}
        # By storage node. A nodeset that is about to be replaced does not count.
        self._loads: Counter[str] = Counter()

    def set_selector(self, selector: NodesetSelector) -> list[SlotId]:
        """Return the slots whose nodesets are not ideal, or were not until now."""
        previous, self.selector = self.selector, selector
        self._loads.clear()
        slots: list[SlotId] = []
        for nodeset, rates in self._rates.items():
            self._add_load(nodeset, sum(rates.values()))
            if not (selector.is_ideal(nodeset) and previous.is_ideal(nodeset)):
                slots += rates
        return slots

    def set_slot(self, slot: SlotId, writer_node: str, nodeset: Nodeset, rate: int) -> None:
        if self._entries.get(slot) != (writer_node, nodeset):
            self.remove_slot(slot)
            self._entries[slot] = writer_node, nodeset
            self._nodesets_by_writer[writer_node][slot] = nodeset
            self._rates.setdefault(nodeset, {})[slot] = rate
            self._add_load(nodeset, rate)

    def remove_slot(self, slot: SlotId) -> None:
        if slot in self._entries:
            writer_node, nodeset = self._entries.pop(slot)
            del self._nodesets_by_writer[writer_node][slot]
            self._add_load(nodeset, -self._rates[nodeset].pop(slot))
            if not self._rates[nodeset]:
                del self._rates[nodeset]

    def select_nodeset(self, writer_node: str, writer_domain: str, writer_server: str = "") -> Nodeset:
        for nodeset in self._nodesets_by_writer[writer_node].values():
            is_complete = len(self.selector.list_working_nodes(nodeset)) == len(nodeset)
            if is_complete and not self.selector.can_improve(nodeset):
                return nodeset
        return self.selector.select_nodeset(self._loads, writer_domain, writer_server)

    def _add_load(self, nodeset: Nodeset, rate: int) -> None:
        if self.selector.can_improve(nodeset):
            return
        # A spare node counts too, so that the writers of a failed node do not all turn to the same one.
        for index, replica in enumerate(nodeset):
            weight = COPYSET_WEIGHT if index < self.selector.replica_count else 1
            self._loads[replica.node] += weight * rate
