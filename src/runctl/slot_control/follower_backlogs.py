"""Measures how far the followers of saved data are behind this cell's logs."""

from dataclasses import dataclass

from runctl.model.extents import list_extent_ranges
from runctl.model.followers import Checkpoint, UnreadRanges, clip_unread
from runctl.model.ticks import MIN_TICK, count_ticks, intersect_ranges, to_seconds
from runctl.protocol.cells import FollowerLags, MeasureFollowerLags
from runctl.reconciliation.servers.membership import Membership
from runctl.slot_control.state.progress import ProgressTable
from runctl.slot_control.state.table import SlotTable
from runctl.transport.connection import Connection


@dataclass(eq=False)
class FollowerBacklogs:
    _membership: Membership
    _table: SlotTable
    _progress: ProgressTable

    def __post_init__(self) -> None:
        # By replica name: the saved ticks that it had not processed at the previous scan.
        self._backlogs: dict[str, UnreadRanges] = {}

    def measure_lags(self, _: Connection, request: MeasureFollowerLags) -> FollowerLags:
        self._backlogs = {name: backlog for name, backlog in self._backlogs.items() if name in request.checkpoints}
        return FollowerLags(
            {name: self._compute_saved_lag(name, checkpoint) for name, checkpoint in request.checkpoints.items()}
        )

    def _compute_saved_lag(self, name: str, checkpoint: Checkpoint) -> float:
        """Return the most seconds of saved data that any one slot has after the checkpoint.

        A trimmed log no longer says which of its ticks were saved. If all counted, a follower that has yet to read the
        gap of a pause would suddenly be behind by the whole pause. So each scan carries over the previous backlog.
        """
        previous, backlog = self._backlogs.get(name, {}), {}
        for slot, unread in clip_unread(checkpoint.unread, checkpoint.end_ticks).items():
            if slot_spec := self._membership.spec.slots_by_id.get(slot):
                stream = slot_spec.resolve_stream(checkpoint.stream)
                extents = [*self._table.extents.list_values(slot, stream), *self._progress.extents[slot, stream]]
                earlier = previous.get(slot, [(MIN_TICK, self._table.get_trimmed_tick(slot, stream))])
                backlog[slot] = intersect_ranges(unread, [*earlier, *list_extent_ranges(extents)])
        self._backlogs[name] = backlog
        return to_seconds(max(map(count_ticks, backlog.values()), default=0))
