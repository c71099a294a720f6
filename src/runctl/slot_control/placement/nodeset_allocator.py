"""Gives each readout process one nodeset, which all its leases list. There is no I/O here.

So a process's slots are one group in every role, and a standby that starts is connected already. The first node is a
disk of the process's own server, whose copy needs no network. The other nodes even out the disks' loads.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from runctl.capacity.placement import Candidate
from runctl.model.identifiers import SlotId
from runctl.model.leases import Lease, WriterRole
from runctl.reconciliation.servers.storage_nodes import StorageNode
from runctl.slot_control.placement.nodesets import Nodeset, NodesetSelector
from runctl.slot_control.placement.standbys import CapacityLedger

# The load of a slot on a node of its first copyset, relative to that on a spare node.
COPYSET_WEIGHT = 8


class NodesetAllocator:
    def __init__(self, selector: NodesetSelector, ledger: CapacityLedger) -> None:
        self.selector = selector
        self._ledger = ledger
        self._processes = ledger.processes
        # The active leases, by slot and by their writers' nodes.
        self._leases: dict[SlotId, list[Lease]] = {}
        self._leases_by_node: defaultdict[str, dict[SlotId, Lease]] = defaultdict(dict)
        self._nodesets: dict[str, Nodeset] = {}
        # The processes whose entries of `_nodesets` were chosen or kept with the present `selector`.
        self._current_nodes: set[str] = set()

    def set_selector(self, selector: NodesetSelector) -> dict[SlotId, bool]:
        """Return the slots whose nodesets may change or were not ideal, each with whether a change is urgent."""
        previous, self.selector = self.selector, selector
        self._current_nodes.clear()
        slots: dict[SlotId, bool] = {}
        for node, leases in self._leases_by_node.items():
            for nodeset in {lease.nodeset for lease in leases.values()}:
                is_ideal = selector.is_ideal(nodeset) and previous.is_ideal(nodeset)
                if not is_ideal or self._lacks_local_node(node, nodeset):
                    is_urgent = not selector.has_spare_node(nodeset) or selector.can_gain_room(nodeset)
                    slots |= {slot: is_urgent or slots.get(slot, False) for slot in leases}
        return slots

    def set_leases(self, slot: SlotId, leases: list[Lease]) -> None:
        if leases == self._leases.get(slot):
            return
        for lease in self._leases.get(slot, ()):
            assert lease.writer
            self._leases_by_node[lease.writer.node].pop(slot, None)
        self._leases[slot] = leases
        for lease in leases:
            assert lease.writer
            self._leases_by_node[lease.writer.node][slot] = lease

    def discard_nodesets(self, nodes: Collection[str]) -> list[SlotId]:
        """Have the next `get_nodeset` choose anew for the processes `nodes`. Return the slots of their leases."""
        self._nodesets |= dict.fromkeys(nodes, ())
        self._current_nodes.difference_update(nodes)
        return sorted({slot for node in nodes for slot in self._leases_by_node[node]})

    def get_nodeset(self, node: str) -> Nodeset:
        """Return the nodeset of the process `node`. It is empty if the process has had none and too few racks work."""
        if node not in self._current_nodes:
            self._update_nodesets(
                [
                    process
                    for process in self._processes.values()
                    if process.node == node or (process.is_available and process.node not in self._current_nodes)
                ]
            )
        return self._nodesets[node]

    def list_copyset_racks(self, node: str) -> list[str]:
        return [replica.rack for replica in self.get_nodeset(node)[: self.selector.replica_count]]

    def _lacks_local_node(self, node: str, nodeset: Nodeset) -> bool:
        process = self._processes.get(node)
        local_nodes = self.selector.local_nodes.get(process.server, ()) if process else ()
        return bool(local_nodes) and not any(local.replica in nodeset[:1] for local in local_nodes)

    def _find_leased_nodeset(self, node: str) -> Nodeset:
        """An earlier term may have ended during a replacement, and up to 0.3.1 a standby had its owner's nodeset."""
        leases = self._leases_by_node[node].values()
        best = min(
            leases,
            key=lambda lease: (self.selector.can_improve(lease.nodeset), lease.role is not WriterRole.OWNER),
            default=None,
        )
        return best.nodeset if best and best.replica_count == self.selector.replica_count else ()

    def _update_nodesets(self, processes: Iterable[Candidate]) -> None:
        """Choose for all `processes` together: every local disk first, and then the other nodes by falling rate."""
        selector, nodesets = self.selector, self._nodesets
        rates = self._ledger.sum_saved_rates()
        nodes = sorted((process.node for process in processes), key=lambda node: -rates[node])
        self._current_nodes.update(nodes)
        nodesets |= {node: self._find_leased_nodeset(node) for node in nodes if node not in nodesets}
        replaced_nodes = {node for node in nodes if not nodesets[node] or selector.can_improve(nodesets[node])}
        nodes = [node for node in nodes if node in replaced_nodes or self._lacks_local_node(node, nodesets[node])]
        if not nodes:
            return
        loads: Counter[str] = Counter()
        for node in nodesets.keys() - replaced_nodes:
            self._add_load(loads, nodesets[node], rates[node])
        # Processes without slots choose last. They count as average ones, or they would all choose the same nodes.
        idle_rate = max(1, sum(rates.values()) // len(self._processes))
        local_nodes = self._select_local_nodes(nodes, rates, loads)
        for node, local_node in local_nodes.items():
            loads[local_node.name] += COPYSET_WEIGHT * rates[node]
        for node in nodes:
            if local := local_nodes.get(node):
                loads[local.name] -= COPYSET_WEIGHT * rates[node]
            if node not in replaced_nodes:
                self._add_load(loads, nodesets[node], -rates[node])
            nodeset = selector.select_nodeset(loads, local)
            if nodeset and (node in replaced_nodes or (local and nodeset[0] == local.replica)):
                nodesets[node] = nodeset
            self._add_load(loads, nodesets[node], rates[node] or idle_rate)

    def _select_local_nodes(
        self, nodes: list[str], rates: Mapping[str, int], loads: Counter[str]
    ) -> dict[str, StorageNode]:
        """A disk that has a local process takes another only up to the mean load of all disks."""
        selector = self.selector
        mean_rate = selector.replica_count * sum(rates.values()) / max(1, selector.writable_node_count)
        local_rates: Counter[str] = Counter()
        for node in self._nodesets.keys() - nodes:
            for local in selector.local_nodes.get(self._processes[node].server, ()):
                local_rates[local.name] += rates[node] * (local.replica in self._nodesets[node][:1])
        selected = {}
        for node in nodes:
            disks = selector.local_nodes.get(self._processes[node].server, ())
            disk = min(disks, key=lambda disk: (local_rates[disk.name], loads[disk.name]), default=None)
            if disk and (not local_rates[disk.name] or local_rates[disk.name] + rates[node] <= mean_rate):
                selected[node] = disk
                local_rates[disk.name] += rates[node]
        return selected

    def _add_load(self, loads: Counter[str], nodeset: Nodeset, rate: int) -> None:
        # A spare node counts too, so that the writers of a failed node do not all turn to the same one.
        for index, replica in enumerate(nodeset):
            loads[replica.node] += rate * (COPYSET_WEIGHT if index < self.selector.replica_count else 1)
