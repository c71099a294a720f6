"""What a cell has asked the archive, and learned from it, about trimmed ticks that a late dump requests."""

from collections import defaultdict
from collections.abc import Iterable

from runctl.model.blocks import LogId, LogRange
from runctl.model.ticks import TickRange, merge_ranges, subtract_ranges


class ArchivedSkips:
    """It is empty unless a dump was recorded so late that `LogState.skipped` may lack some of its ticks."""

    def __init__(self) -> None:
        self._asked: defaultdict[LogId, list[TickRange]] = defaultdict(list)
        self._examined: defaultdict[LogId, list[TickRange]] = defaultdict(list)
        self._skipped: defaultdict[LogId, list[TickRange]] = defaultdict(list)

    def add_question(self, log: LogId, ranges: list[TickRange]) -> None:
        if ranges:
            self._asked[log] = merge_ranges(self._asked[log] + ranges)

    def add_answer(self, examined: Iterable[LogRange], skipped: Iterable[LogRange]) -> None:
        for ranges_by_log, ranges in ((self._examined, examined), (self._skipped, skipped)):
            for slot, stream, start_tick, end_tick in ranges:
                ranges_by_log[slot, stream] = merge_ranges([*ranges_by_log[slot, stream], (start_tick, end_tick)])

    def list_questions(self) -> list[LogRange]:
        return [LogRange(*log, *ticks) for log in sorted(self._asked) for ticks in self.list_unanswered_ranges(log)]

    def list_unanswered_ranges(self, log: LogId) -> list[TickRange]:
        return subtract_ranges(self._asked[log], self._examined[log]) if log in self._asked else []

    def list_skipped_ranges(self, log: LogId) -> list[TickRange]:
        return self._skipped.get(log, [])
