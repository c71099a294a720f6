"""Finds the data of an earlier installation that lies within the `not_requested` records of a later file.

A new installation archives each log from tick 0, except for the ticks that the catalogue has. If old files are released
or absent then, a new file says that nothing was requested before its `start_tick`. The old files disprove that.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.controller.archive_planning import collect_log_ranges
from runctl.controller.run.archive.catalogue import Catalogue
from runctl.controller.run.archive.release_logs import ReleaseLogs
from runctl.model.archive import ArchiveFile, FileRange, clip_file_ranges, find_file_range
from runctl.model.gaps import Gap, LogGap
from runctl.model.identifiers import SlotId
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, subtract_ranges
from runctl.protocol.archive import StreamRanges


@dataclass(eq=False)
class EarlierFiles:
    _catalogue: Catalogue
    _releases: ReleaseLogs

    def remove_disproved_gaps(self, file: ArchiveFile, gaps: Iterable[LogGap]) -> list[LogGap]:
        """Return the `gaps` that `file` lists, without the `not_requested` ticks of which an earlier file has data."""
        covered = collect_log_ranges(StreamRanges(file.stream, ranges) for _, ranges in self._list_earlier_data(file))
        return [
            LogGap(slot, stream, Gap(*ticks, gap.reason))
            for slot, stream, gap in gaps
            for ticks in subtract_ranges(
                [(gap.start_tick, gap.end_tick)], () if gap.reason.is_loss else covered.get((slot, stream), ())
            )
        ]

    def locate_tick(self, file: ArchiveFile, slot: SlotId, tick: Tick) -> tuple[ArchiveFile | None, Tick]:
        """Correct the result of `Catalogue.locate_tick`, which is `file` and `tick`.

        A reader reuses the result for other ticks of its ranges, so those end where an earlier file's data begins.
        """
        own_range, start_tick, end_tick = file.find_range(slot), MIN_TICK, MAX_TICK
        assert own_range
        for other, ranges in self._list_earlier_data(file):
            part = find_file_range(clip_file_ranges(ranges, own_range.start_tick, own_range.end_tick), slot)
            if part is None:
                continue
            if part.end_tick <= tick:
                start_tick = max(start_tick, part.end_tick)
            elif part.start_tick > tick:
                end_tick = min(end_tick, part.start_tick)
            else:
                return self.locate_tick(other, slot, tick) if other else (None, part.end_tick)
        return replace(file, ranges=clip_file_ranges(file.ranges, start_tick, end_tick)), tick

    def _list_earlier_data(self, file: ArchiveFile) -> list[tuple[ArchiveFile | None, tuple[FileRange, ...]]]:
        """Return the ranges that precede the data of `file`: each stored file's, then released ones with None."""
        start_tick = min(part.start_tick for part in file.ranges)
        end_tick = file.start_tick if file.start_tick < file.stop_tick else file.end_tick
        stored = [
            (other, clip_file_ranges(other.ranges, max(start_tick, other.start_tick), end_tick))
            for other in self._catalogue.list_stored_files(file.stream, start_tick, end_tick)
            if other.name != file.name and other.start_tick < other.stop_tick
        ]
        released = self._releases.list_data_ranges(file.stream, start_tick, end_tick)
        return [*stored, *((None, holder.ranges) for holder in released)]
