"""The data that a writer has read for one log, and for which storage has no space. There is no I/O here.

The ring may overwrite these ticks at any moment, and other writers may have skipped them. So they stay in memory, and
are queued again when there is space. They cannot stay for ever: no later loss of the log is committed and no later data
is archived meanwhile, and only archiving frees space.
"""

from collections.abc import Callable
from typing import NamedTuple

from runctl.log.batches import BatchPart
from runctl.model.ticks import MIN_TICK, TickRange, merge_ranges, subtract_ranges
from runctl.model.timing import MAX_RETENTION_S


class RefusedPart(NamedTuple):
    part: BatchPart
    # When the writer began to read it.
    claim_time: float


class RefusedParts:
    def __init__(self) -> None:
        self._entries: list[RefusedPart] = []

    def __bool__(self) -> bool:
        return bool(self._entries)

    def list_ranges(self) -> list[TickRange]:
        return merge_ranges([entry.part.tick_range for entry in self._entries])

    def add_part(self, part: BatchPart, claim_time: float) -> None:
        self._entries.append(RefusedPart(part, claim_time))

    def take_parts(self, is_selected: Callable[[TickRange], bool]) -> list[RefusedPart]:
        taken = [entry for entry in self._entries if is_selected(entry.part.tick_range)]
        if taken:
            self._entries = [entry for entry in self._entries if not is_selected(entry.part.tick_range)]
        return taken

    def discard_old_parts(self, surviving_ranges: list[TickRange], ring_depth_s: float, now: float) -> None:
        """`surviving_ranges` has the ticks of the refused priorities that are saved, or that another writer holds.

        One ring depth after the latest read, the parts that no such tick follows are discarded. The result is then as
        if storage had been full before their read. Any other part would leave a hole, so it stays for MAX_RETENTION_S.
        """
        age_s = now - max([entry.claim_time for entry in self._entries], default=now)
        if age_s > ring_depth_s:
            later_ranges = subtract_ranges(surviving_ranges, self.list_ranges()) if age_s < MAX_RETENTION_S else []
            kept_tick = max([end_tick for _, end_tick in later_ranges], default=MIN_TICK)
            self.take_parts(lambda tick_range: tick_range[0] >= kept_tick)
