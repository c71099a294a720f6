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
from runctl.storage.disk import BLOCK_SIZE
from runctl.storage.file_index import MAX_EXTENT_BYTES, MAX_GAP_BYTES, ROW
from runctl.storage.log_format import (
    DESCRIPTOR_SIZE,
    MAX_CHUNK_BYTES,
    MAX_RECORD_BYTES,
    EpochRecord,
    Record,
    SegmentRecord,
    has_valid_fields,
)
from runctl.storage.node_index import NodeIndex
from runctl.storage.space import FENCE_MARGIN, GAP_MARGIN, PAYLOAD_MARGIN, SpaceAccount

# Upper bounds on what each item adds to the log file, which stores its metadata twice, and to the index file.
COMMIT_OVERHEAD_BYTES = BLOCK_SIZE + 2 * DESCRIPTOR_SIZE + MAX_EXTENT_BYTES
RECORD_OVERHEAD_BYTES = 3 * MAX_RECORD_BYTES
CHUNK_OVERHEAD_BYTES = 2 * MAX_CHUNK_BYTES + ROW.size + MAX_GAP_BYTES


def verify_chunks(chunks: Sequence[Chunk]) -> AppendResult | None:
    """Return the reason to refuse `chunks` whatever the node holds, or None."""
    for index, chunk in enumerate(chunks):
        if not has_valid_fields(chunk) or not is_chunk_intact(chunk):
            return AppendResult.BAD_CHECKSUM
        if index and chunk.start_tick != chunks[index - 1].end_tick:
            return AppendResult.NOT_CONTIGUOUS
    return None


def build_copy_record(segment_id: SegmentId, chunks: list[Chunk]) -> SegmentRecord:
    return SegmentRecord(segment_id, chunks[0].start_tick, chunks[-1].end_tick, MIN_TICK, chunks, is_copy=True)


def estimate_overhead(record: SegmentRecord) -> int:
    return RECORD_OVERHEAD_BYTES + MAX_EXTENT_BYTES + len(record.chunks) * CHUNK_OVERHEAD_BYTES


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
        checkpoint_record_count = len(index.epochs) + len(index.trims) + len(index.segments)
        # An upper bound on the space for this commit and one checkpoint.
        self._required_bytes = 2 * COMMIT_OVERHEAD_BYTES + checkpoint_record_count * RECORD_OVERHEAD_BYTES

    def _reserve_space(self, byte_count: int, margin: float) -> bool:
        # Lowering `disk_capacity_bytes` below the size of the files must not stop takeovers.
        is_exempt = margin < PAYLOAD_MARGIN and self._space.is_over_capacity
        if not is_exempt and not self._space.is_within_capacity(self._required_bytes + byte_count, margin):
            return False
        self._required_bytes += byte_count
        return True

    def _get_epoch(self, slot: SlotId) -> int:
        return self._epochs.get(slot) or self._index.epochs.get(slot, 0)

    def admit_fences(self, entries: Sequence[FenceEntry]) -> AppendResult:
        if self._refusal:
            return self._refusal
        record_count = sum(entry.epoch > self._get_epoch(entry.segment_id.slot) for entry in entries)
        if record_count and not self._reserve_space(record_count * RECORD_OVERHEAD_BYTES, FENCE_MARGIN):
            return AppendResult.NO_SPACE
        for entry in entries:
            self._raise_epoch(entry.segment_id.slot, entry.epoch)
        return AppendResult.SYNCED

    def _raise_epoch(self, slot: SlotId, epoch: Epoch) -> None:
        if epoch > self._get_epoch(slot):
            self._epochs[slot] = epoch
            self.records.append(EpochRecord(slot, epoch))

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
            self._raise_epoch(segment_id.slot, segment_id.epoch)
        return result

    def admit_copy(self, segment_id: SegmentId, chunks: list[Chunk]) -> AppendResult:
        """A copy repeats what the segment's writer once saved, so no fence applies to it."""
        return self._refusal or self._add_record(build_copy_record(segment_id, chunks), Priority.RUN)

    def admit_compacted_gaps(self, gaps: Sequence[tuple[SegmentId, Chunk]]) -> None:
        """Admit as many of `gaps` as fit. They may use the whole reserve, because they free more than they take."""
        for segment_id, chunk in gaps:
            record = build_copy_record(segment_id, [chunk])
            if not self._refusal and self._reserve_space(estimate_overhead(record), margin=0):
                self.records.append(record)

    def admit_checkpoint(self) -> AppendResult:
        if self._refusal:
            return self._refusal
        # First in the commit, so that a file's last record for a slot always has the highest epoch.
        self.records[:0] = self._index.build_checkpoint()
        return AppendResult.SYNCED

    def _add_record(self, record: SegmentRecord, priority: Priority) -> AppendResult:
        payload_bytes = sum([len(chunk.data.view) for chunk in record.chunks])
        if not self._space.can_admit(priority, self.payload_bytes + payload_bytes):
            return AppendResult.NO_SPACE
        # An append may add an epoch record too.
        required_bytes = payload_bytes + estimate_overhead(record) + RECORD_OVERHEAD_BYTES
        if not self._reserve_space(required_bytes, PAYLOAD_MARGIN if payload_bytes else GAP_MARGIN):
            return AppendResult.NO_SPACE
        self.payload_bytes += payload_bytes
        self.records.append(record)
        return AppendResult.SYNCED
