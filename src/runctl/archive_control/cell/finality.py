"""Holds a due file back until all its ranges are final (F8), so that it is written whole.

While a file waits, the planner's settled tick stands still, or a file that is due by its size would always end after
the latest commit. A log whose final tick does not move within the timeout is stalled: until it moves, only its final
ticks are planned, so that it does not hold up the other logs.
"""

from collections.abc import Callable, Iterable

from runctl.model.archive import iterate_log_ranges
from runctl.model.blocks import LogId, LogRange
from runctl.model.identifiers import SlotId, Stream
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, TickRange
from runctl.protocol.archive import PlannedFile


class FinalityGate:
    def __init__(self, get_final_tick: Callable[[SlotId, Stream], Tick]) -> None:
        self._get_final_tick = get_final_tick
        self._settled_tick = MIN_TICK
        # The final ticks of the logs for which the previous pass waited, and of the stalled logs.
        self._awaited: dict[LogId, Tick] = {}
        self._stalled: dict[LogId, Tick] = {}

    def start_pass(self, settled_tick: Tick, timeout_ticks: int) -> Tick:
        """Return the settled tick with which to plan."""
        if not self._awaited or not 0 <= settled_tick - self._settled_tick <= timeout_ticks:
            self._stalled |= self._awaited
            self._settled_tick, self._awaited = settled_tick, {}
        return self._settled_tick

    def list_stalled_ranges(self, log: LogId) -> list[TickRange]:
        is_stalled = log in self._stalled and self._stalled[log] == self._get_final_tick(*log)
        return [(self._stalled[log], MAX_TICK)] if is_stalled else []

    def select_final_files(self, files: Iterable[PlannedFile]) -> tuple[list[PlannedFile], list[LogRange]]:
        """Return the files that can be written, and the ranges that must become final for the others."""
        final_files, awaited_ranges = [], []
        for file in files:
            awaited = [
                log_range
                for log_range in iterate_log_ranges(file.key.stream, file.ranges)
                if self._get_final_tick(log_range.slot, log_range.stream) < log_range.end_tick
            ]
            awaited_ranges += awaited
            if not awaited:
                final_files.append(file)
        self._awaited = {(slot, stream): self._get_final_tick(slot, stream) for slot, stream, _, _ in awaited_ranges}
        return final_files, awaited_ranges
