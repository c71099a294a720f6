"""Which storage nodes a writer uses. It does no I/O.

All slots of a process prefer the same nodes, so that one message per replica carries them all.

Space is judged by the priority of the data. Run data converges on the last nodes that have space for runs, while dump
data, at ten times the rate, stays spread over the dump reserves of all nodes.
"""

from collections import Counter
from collections.abc import Iterable
from functools import partial

from runctl.model.segments import Replica
from runctl.protocol.leases import StorageMap, StorageNode
from runctl.protocol.storage import Priority

# Each cost exceeds the sum of the lower ones over any realistic replica_count.
DRAINING_OR_SLOW_COST = 1
SHARED_ROW_COST = 10
SPACE_COSTS = {Priority.RUN: 0, Priority.DUMP: 100, Priority.ESSENTIAL: 1000}
SUSPECTED_COST = 10_000
UNUSABLE_COST = 100_000
SUSPICION_DURATION_S = 10.0


def interleave_nodes(nodes: Iterable[StorageNode]) -> list[StorageNode]:
    """Order `nodes` so that neighbours are in different rows, or racks where no row is declared."""
    counts: Counter[str] = Counter()
    ranked = []
    for node in nodes:
        counts[node.row or node.rack] += 1
        ranked.append((counts[node.row or node.rack], node))
    return [node for _, node in sorted(ranked, key=lambda pair: pair[0])]


class ReplicaSelector:
    def __init__(self) -> None:
        self.nodes: dict[str, StorageNode] = {}
        self._replica_count = 0
        self._process_index = 0
        self._is_any_node_full = False
        self._suspicion_times: dict[str, float] = {}
        # The best replicas for a new segment with data of each priority. Empty if too few racks have a working node.
        self.selections: dict[Priority, tuple[Replica, ...]] = {}
        # The selections that were made only because the preferred nodes had no space.
        self._overflow_selections: set[tuple[Replica, ...]] = set()

    @property
    def selection(self) -> tuple[Replica, ...] | None:
        """The best replicas for run data, which admit every other priority too."""
        return self.selections.get(Priority.RUN)

    def set_storage_map(self, storage_map: StorageMap) -> None:
        previous_nodes = self.nodes
        self.nodes = {node.name: node for node in interleave_nodes(storage_map.nodes)}
        self._replica_count = storage_map.replica_count
        self._is_any_node_full = any(node.min_priority is not Priority.RUN for node in storage_map.nodes)
        # An old suspicion must not keep a writer on a node that has run out of space.
        has_filled = self._is_any_node_full and any(
            node.min_priority > previous_nodes.get(node.name, node).min_priority for node in storage_map.nodes
        )
        for name in list(self._suspicion_times):
            if has_filled or self.nodes.get(name) != previous_nodes.get(name):
                del self._suspicion_times[name]
        self._select_replicas()

    def set_process_index(self, process_index: int) -> None:
        if process_index != self._process_index:
            self._process_index = process_index
            self._select_replicas()

    def suspect_node(self, name: str, now: float) -> bool:
        """Return whether the suspicion is new."""
        is_new = name not in self._suspicion_times
        self._suspicion_times[name] = now
        if is_new:
            self._select_replicas()
        return is_new

    def clear_suspicion(self, name: str) -> None:
        if self._suspicion_times.pop(name, None) is not None:
            self._select_replicas()

    def expire_suspicions(self, now: float) -> None:
        for name, time in list(self._suspicion_times.items()):
            # When every choice includes a suspect or a full node, the others are tried again soon.
            is_short_of_nodes = (
                self.selection is None or self._compute_cost(self.selection) >= SPACE_COSTS[Priority.DUMP]
            )
            if now - time > (SUSPICION_DURATION_S / 10 if is_short_of_nodes else SUSPICION_DURATION_S):
                self.clear_suspicion(name)

    def are_working(self, replicas: tuple[Replica, ...]) -> bool:
        return self._compute_cost(replicas) < SUSPECTED_COST

    def are_usable(self, replicas: tuple[Replica, ...]) -> bool:
        """Return whether the controller reports them as working, whatever this process suspects."""
        return self._compute_cost(replicas) < UNUSABLE_COST

    def should_replace(self, replicas: tuple[Replica, ...], priority: Priority = Priority.RUN) -> bool:
        selection = self.selections.get(priority)
        if selection is None or selection == replicas:
            return False
        cost_change = self._compute_cost(selection, priority) - self._compute_cost(replicas, priority)
        # Many processes overflow to the same nodes, so a writer leaves those as soon as that costs nothing.
        is_overflow = replicas in self._overflow_selections and set(replicas) != set(selection)
        return len(replicas) != self._replica_count or cost_change < 0 or (cost_change == 0 and is_overflow)

    def get_min_priority(self, replicas: tuple[Replica, ...]) -> Priority:
        if not self._is_any_node_full:
            return Priority.RUN
        nodes = [self.nodes[replica.node] for replica in replicas if replica.node in self.nodes]
        return max([node.min_priority for node in nodes], default=Priority.RUN)

    def _compute_node_cost(self, node: StorageNode, others: list[StorageNode], priority: Priority) -> int:
        return (
            SUSPECTED_COST * (node.name in self._suspicion_times)
            + SPACE_COSTS[node.min_priority] * (node.min_priority > priority)
            + SHARED_ROW_COST * (node.row is not None and node.row in [other.row for other in others])
            + DRAINING_OR_SLOW_COST * (node.is_draining or node.is_slow)
        )

    def _compute_cost(self, replicas: tuple[Replica, ...], priority: Priority = Priority.RUN) -> int:
        cost = 0
        counted: list[StorageNode] = []
        for replica in replicas:
            node = self.nodes.get(replica.node)
            if node is None or node.boot_id != replica.boot_id or node.is_declared_lost:
                cost += UNUSABLE_COST
            else:
                cost += self._compute_node_cost(node, counted, priority)
                counted.append(node)
        return cost

    def _select_replicas(self) -> None:
        # Every node admits essential data, so this selection ignores space.
        preferred = self._find_cheapest_replicas(Priority.ESSENTIAL)
        is_complete = preferred and len(preferred) == self._replica_count
        self.selections = dict.fromkeys(Priority, preferred) if is_complete else {}
        if is_complete and self.get_min_priority(preferred) > Priority.RUN:
            self.selections |= {item: self._find_cheapest_replicas(item) for item in (Priority.RUN, Priority.DUMP)}
        usable = filter(self.are_usable, self._overflow_selections)
        self._overflow_selections = {*usable, *self.selections.values()} - {preferred}

    def _find_cheapest_replicas(self, priority: Priority) -> tuple[Replica, ...]:
        nodes = list(self.nodes.values())
        offset = self._process_index % (len(nodes) or 1)
        nodes = [
            node for node in nodes[offset:] + nodes[:offset] if node.boot_id is not None and not node.is_declared_lost
        ]
        chosen: list[StorageNode] = []
        compute_cost = partial(self._compute_node_cost, others=chosen, priority=priority)
        while nodes and len(chosen) < self._replica_count:
            costless_node = next((node for node in nodes if not compute_cost(node)), None)
            chosen.append(costless_node or min(nodes, key=compute_cost))
            nodes = [node for node in nodes if node.rack != chosen[-1].rack]
        return tuple(Replica(node.name, node.boot_id) for node in chosen if node.boot_id is not None)
