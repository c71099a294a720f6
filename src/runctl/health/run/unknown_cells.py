"""Which part of a raised alarm only a cell whose state is unknown could clear. There is no I/O here."""

import re
from collections.abc import Set

from msgspec.structs import replace

from runctl.model.health import Condition
from runctl.model.identifiers import CellId, NodeKind
from runctl.model.names import parse_slots
from runctl.model.spec import CELL_KINDS, ClusterSpec

# The start of one part of a cause. A stored alarm has no other record of the slots that each part describes.
_SLOT_CAUSE_PATTERN = re.compile(r"slots (\d+(?:[-,]\d+)*) ")
# The run controller's own conditions that have `modules`. Every condition of a cell has them.
_PARTITION_KEY_PREFIXES = ("follower_behind/", "process_down/", "queue_blocked/")


class UnknownCells:
    def __init__(self, spec: ClusterSpec, cells: Set[CellId]) -> None:
        self._slots = {slot for slot, cell in spec.cells_by_slot.items() if cell in cells}
        self._modules = {slot.module for slot in spec.slots if slot.slot in self._slots}
        # For the name of each daemon, server and disk of any cell: whether that cell is one of `cells`.
        self._is_unknown_by_name: dict[str, bool] = {}
        self._nodes: set[str] = set()
        for node in (node for kind in CELL_KINDS for node in spec.list_nodes(kind)):
            is_unknown = spec.find_node_cell(node) in cells
            disk_names = [node.disk_name] if node.kind is NodeKind.STORAGE else []
            self._is_unknown_by_name |= dict.fromkeys([node.name, node.server.name, *disk_names], is_unknown)
            if is_unknown:
                self._nodes.add(node.name)

    def select_unknown_part(self, condition: Condition) -> Condition | None:
        """Return None if `condition` does not concern these cells."""
        if condition.slots:
            slots = tuple(slot for slot in condition.slots if slot in self._slots)
            cause = "; ".join(filter(self._may_describe_unknown_slot, condition.cause.split("; ")))
            return replace(condition, slots=slots, cause=cause) if slots else None
        if condition.modules is None or condition.key.startswith(_PARTITION_KEY_PREFIXES):
            # This is the run controller's own. It hears the agents itself, and of a cell's daemons from the cell.
            subjects = tuple(name for name in condition.subjects if name in self._nodes)
        elif self._is_unknown_by_name.keys() & condition.subjects:
            subjects = tuple(name for name in condition.subjects if self._is_unknown_by_name.get(name, True))
        else:
            return None if condition.modules and self._modules.isdisjoint(condition.modules) else condition
        return replace(condition, subjects=subjects) if subjects else None

    def _may_describe_unknown_slot(self, cause: str) -> bool:
        match = _SLOT_CAUSE_PATTERN.match(cause)
        return match is None or not self._slots.isdisjoint(parse_slots(match[1]))
