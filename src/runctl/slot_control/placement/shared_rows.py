"""Finds the slots whose writers keep putting several copies into one power row, although enough rows have storage.

A writer does that if the other rows' nodes in its nodeset are slow or cut off. Only committed extents are repaired.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from runctl.model.directives import Directives
from runctl.model.extents import has_shared_row, list_extent_ranges
from runctl.model.health import Condition, Health, format_slots
from runctl.model.identifiers import SlotId
from runctl.model.ticks import intersect_ranges
from runctl.reconciliation.servers.membership import Membership
from runctl.reconciliation.servers.storage_nodes import count_writable_domains, list_storage_nodes
from runctl.reconciliation.work_queue import WorkPriority
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable

CHECK_INTERVAL_S = 2.0


@dataclass(eq=False)
class SharedRowMonitor:
    _table: SlotTable
    _progress: ProgressTable
    _membership: Membership
    _get_directives: Callable[[], Directives]

    def __post_init__(self) -> None:
        # The slots that the latest check found, and those of them that the check before it found too.
        self._found_slots: set[SlotId] = set()
        self._persistent_slots: set[SlotId] = set()

    async def run(self) -> None:
        self._queue_check()

    def _queue_check(self) -> None:
        self._progress.work.add_delayed_item(self._check_slots, None, WorkPriority.PERIODIC_COMMITS, CHECK_INTERVAL_S)

    def list_conditions(self) -> Iterator[Condition]:
        if slots := tuple(sorted(self._persistent_slots)):
            yield Condition(
                key="storage_row_shared",
                health=Health.AT_RISK,
                cause=f"the latest data of slots {format_slots(slots)} has several copies in one power row",
                remedy="check the other rows for slow or unreachable disks with `runctl get storage`",
                slots=slots,
            )

    def _check_slots(self, _key: None) -> None:
        self._queue_check()
        spec, slots = self._membership.spec, set()
        nodes = list_storage_nodes(self._membership, self._get_directives()) if spec.rows_by_rack else []
        if count_writable_domains(nodes, separates_rows=True) >= spec.replica_count:
            slots = {slot for slot in self._table.records if self._has_shared_row(slot, spec.rows_by_rack)}
            self._table.request_commit(slots)
        self._found_slots, self._persistent_slots = slots, slots & self._found_slots

    def _has_shared_row(self, slot: SlotId, rows: Mapping[str, str]) -> bool:
        for stream in self._table.records[slot].logs:
            extents = [
                extent for extent in self._progress.extents[slot, stream] if has_shared_row(extent.replicas, rows)
            ]
            if extents and intersect_ranges(
                list_extent_ranges(extents), self._table.list_uncommitted_ranges(slot, stream)
            ):
                return True
        return False
