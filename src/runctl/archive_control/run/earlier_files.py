"""Finds the data of an earlier installation that lies within the `not_requested` records of a later file.

A new installation archives each log from tick 0, except for the ticks that the catalogue has. If old files are released
or absent then, a new file says that nothing was requested before its `start_tick`. The old files disprove that.
A file also takes precedence in its `restored_ranges`, where another has the gap records of a cancelled loss.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from runctl.archive_control.planning import collect_log_ranges
from runctl.archive_control.run.catalogue import Catalogue
from runctl.archive_control.run.release_logs import ReleaseLogs
from runctl.model.archive import ArchiveFile, FileRange, clip_file_ranges, find_file_range, has_common_ticks
from runctl.model.gaps import LogGap, clip_gaps
from runctl.model.identifiers import SlotId
from runctl.model.slot_ranges import compress_slots
from runctl.model.ticks import MAX_TICK, MIN_TICK, Tick, subtract_ranges
from runctl.protocol.archive import StreamRanges


@dataclass(eq=False)
class EarlierFiles:
    _catalogue: Catalogue
    _releases: ReleaseLogs

    def remove_disproved_gaps(self, file: ArchiveFile, gaps: Iterable[LogGap]) -> list[LogGap]:
        """Return the `gaps` that `file` lists, without the ticks of which another file is known to have data."""
        restored = collect_log_ranges(
            StreamRanges(file.stream, other.restored_ranges) for other in self._list_restoring_files(file)
        )
        covered = collect_log_ranges(StreamRanges(file.stream, ranges) for _, ranges in self._list_earlier_data(file))
        return [
            LogGap(slot, stream, part)
            for slot, stream, gap in gaps
            for ticks in subtract_ranges(
                [(gap.start_tick, gap.end_tick)],
                [*restored.get((slot, stream), ()), *(() if gap.reason.is_loss else covered.get((slot, stream), ()))],
            )
            for part in clip_gaps([gap], *ticks)
        ]

    def locate_tick(self, file: ArchiveFile, slot: SlotId, tick: Tick) -> tuple[ArchiveFile | None, Tick]:
        """Correct the result of `Catalogue.locate_tick`, which is `file` and `tick`.

        A reader reuses the result for other ticks of its ranges, so those end where an earlier file's data begins.
        """
        own_range, start_tick, end_tick = file.find_range(slot), MIN_TICK, MAX_TICK
        assert own_range
        restoring_files = self._list_restoring_files(file)
        for restoring_file in restoring_files:
            for restored in (part for part in restoring_file.restored_ranges if find_file_range([part], slot)):
                if restored.end_tick <= tick:
                    start_tick = max(start_tick, restored.end_tick)
                elif restored.start_tick > tick:
                    end_tick = min(end_tick, restored.start_tick)
                else:
                    return replace(restoring_file, ranges=(restored,)), tick
        if restoring_files:
            # Other slots have other restored ranges.
            file = replace(file, ranges=(replace(own_range, slot_ranges=compress_slots([slot])),))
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

    def _list_restoring_files(self, file: ArchiveFile) -> list[ArchiveFile]:
        others = (self._catalogue.files[name] for name in sorted(self._catalogue.restoring_names - {file.name}))
        return [other for other in others if has_common_ticks(file, other)]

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
