"""Keeps gap records and fences within `disk_capacity_bytes` for as long as a disk stays full.

Each commit takes at least one block, so a full disk would otherwise grow by a block per gap record. Compaction writes
the merged gap records of the files without payload as copies, after which those files are unused and get deleted.
"""

from msgspec.structs import replace

from runctl.model.chunks import Chunk
from runctl.model.segments import SegmentId
from runctl.protocol.storage import Priority, ReadSegment
from runctl.storage.group_commit import GroupCommitter
from runctl.storage.log_files import LogFiles
from runctl.storage.reader import read_chunks


class GapCompactor:
    def __init__(self, log: LogFiles, committer: GroupCommitter) -> None:
        self._log = log
        self._committer = committer
        # The part of the files without payload that another compaction would not free.
        self._compacted_bytes = 0

    def _measure_files(self) -> int:
        return sum(file.log_size for file in self._log.files.values() if not file.has_payload)

    def is_due(self) -> bool:
        space = self._log.space
        if not space.disk_capacity_bytes or space.min_priority is Priority.RUN or space.is_exhausted:
            self._compacted_bytes = 0
            return False
        return self._measure_files() >= self._compacted_bytes + space.essential_reserve_bytes // 8

    def record_compacted_size(self) -> None:
        """Call this after the compacted files have been deleted."""
        self._compacted_bytes = self._measure_files()

    async def compact_files(self) -> None:
        log = self._log
        log.close_active_file()
        file_numbers = {number for number, file in log.files.items() if not file.has_payload}
        requests = [
            ReadSegment(segment_id, location.start_tick, location.end_tick)
            for segment_id, segment in log.index.segments.items()
            for location in segment.locations
            if location.extent.file_number in file_numbers
        ]
        gaps: list[tuple[SegmentId, Chunk]] = []
        for request in requests:
            while chunks := await read_chunks(log, request):
                for chunk in chunks:
                    append_merged_gap(gaps, request.segment_id, chunk)
                request = replace(request, start_tick=chunks[-1].end_tick)
        await self._committer.submit_write(lambda batch: batch.admit_compacted_gaps(gaps), is_metadata=True)


def append_merged_gap(gaps: list[tuple[SegmentId, Chunk]], segment_id: SegmentId, chunk: Chunk) -> None:
    if gaps and gaps[-1][0] == segment_id:
        previous = gaps[-1][1]
        if (previous.end_tick, previous.epoch, previous.gap_reason) == (
            chunk.start_tick,
            chunk.epoch,
            chunk.gap_reason,
        ):
            chunk = replace(gaps.pop()[1], end_tick=chunk.end_tick)
    gaps.append((segment_id, chunk))
