"""Decides what goes into one commit.

Only one batch exists at a time, and the index changes only when that batch is synced. So the epoch check and the append
are one atomic step (S1), and a batch that cannot be written leaves nothing to undo.
"""

from collections.abc import Sequence

from runctl.model.chunks import Chunk, is_chunk_intact
from runctl.model.identifiers import Epoch, Incarnation, SlotId
from runctl.model.segments import SegmentId
from runctl.model.ticks import MIN_TICK, Tick
from runctl.protocol.storage import AppendEntry, AppendResult, FenceEntry, Priority
from runctl.storage.log_format import EpochRecord, Record, SegmentRecord, has_valid_fields
from runctl.storage.node_index import NodeIndex
from runctl.storage.space import SpaceAccount


def verify_chunks(chunks: Sequence[Chunk]) -> AppendResult | None:
    """Return the reason to refuse `chunks` whatever the node holds, or None."""
    for index, chunk in enumerate(chunks):
        if not has_valid_fields(chunk) or not is_chunk_intact(chunk):
            return AppendResult.BAD_CHECKSUM
        if index and chunk.start_tick != chunks[index - 1].end_tick:
            return AppendResult.NOT_CONTIGUOUS
    return None


class Batch:
    """A result of SYNCED holds once `records` are synced. Chunks must have passed `verify_chunks`."""

    def __init__(self, index: NodeIndex, space: SpaceAccount, refusal: AppendResult | None) -> None:
        self._index = index
        self._space = space
        # If set, nothing can be written.
        self._refusal = refusal
        self._epochs: dict[SlotId, Epoch] = {}
        self._end_ticks: dict[SegmentId, Tick] = {}
        self.records: list[Record] = []
        self.payload_bytes = 0

    def _get_epoch(self, slot: SlotId) -> int:
        return self._epochs.get(slot) or self._index.epochs.get(slot, 0)

    def admit_fences(self, entries: Sequence[FenceEntry]) -> AppendResult:
        if self._refusal:
            return self._refusal
        for entry in entries:
            slot = entry.segment_id.slot
            if entry.epoch > self._get_epoch(slot):
                self._epochs[slot] = entry.epoch
                self.records.append(EpochRecord(slot, entry.epoch))
        return AppendResult.SYNCED

    def admit_append(self, entry: AppendEntry, boot_id: Incarnation) -> AppendResult:
        segment_id = entry.segment_id
        if segment_id.epoch < self._get_epoch(segment_id.slot):
            return AppendResult.STALE_EPOCH
        if entry.boot_id != boot_id:
            return AppendResult.WRONG_BOOT_ID
        if self._refusal:
            return self._refusal
        segment = self._index.segments.get(segment_id)
        known_end_tick = self._end_ticks.get(segment_id, segment.end_tick if segment else None)
        end_tick = entry.segment_start_tick if known_end_tick is None else known_end_tick
        chunks = [chunk for chunk in entry.chunks if chunk.end_tick > end_tick]
        if entry.chunks and entry.chunks[0].start_tick < entry.segment_start_tick:
            return AppendResult.NOT_CONTIGUOUS
        if chunks:
            if chunks[0].start_tick != end_tick:
                return AppendResult.NOT_CONTIGUOUS
            end_tick = chunks[-1].end_tick
        elif known_end_tick is None or (segment and entry.replicated_tick <= segment.replicated_tick):
            return AppendResult.SYNCED
        record = SegmentRecord(segment_id, entry.segment_start_tick, end_tick, entry.replicated_tick, chunks)
        result = self._add_record(record, entry.priority if chunks else Priority.ESSENTIAL)
        if result is AppendResult.SYNCED:
            self._end_ticks[segment_id] = end_tick
            # The new owner's fence may have missed this node, which must still refuse the old owner from now on.
            self.admit_fences([FenceEntry(segment_id, segment_id.epoch)])
        return result

    def admit_copy(self, segment_id: SegmentId, chunks: list[Chunk]) -> AppendResult:
        """A copy repeats what the segment's writer once saved, so no fence applies to it."""
        record = SegmentRecord(segment_id, chunks[0].start_tick, chunks[-1].end_tick, MIN_TICK, chunks, is_copy=True)
        return self._refusal or self._add_record(record, Priority.RUN)

    def admit_checkpoint(self) -> AppendResult:
        if self._refusal:
            return self._refusal
        # First in the commit, so that a file's last record for a slot always has the highest epoch.
        self.records[:0] = self._index.build_checkpoint()
        return AppendResult.SYNCED

    def _add_record(self, record: SegmentRecord, priority: Priority) -> AppendResult:
        payload_bytes = self.payload_bytes + sum([len(chunk.data.view) for chunk in record.chunks])
        if not self._space.can_admit(priority, payload_bytes):
            return AppendResult.NO_SPACE
        self.payload_bytes = payload_bytes
        self.records.append(record)
        return AppendResult.SYNCED
