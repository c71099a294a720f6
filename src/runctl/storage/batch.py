"""Decides what goes into one commit.

The index changes only when a batch is synced, so one that cannot be written leaves nothing to undo. Concurrent batches
do not rely on each other, and may store the same ticks.
"""

from collections.abc import Mapping, Sequence
from itertools import groupby
from operator import attrgetter

from runctl.model.blocks import LogId
from runctl.model.chunks import NO_EPOCH, Chunk, is_chunk_intact
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.ticks import TickRange, clip_ranges, merge_ranges, subtract_ranges
from runctl.protocol.storage import AppendResult, Priority
from runctl.storage.disk import BLOCK_SIZE, MIN_ALIGNED_BYTES
from runctl.storage.file_index import MAX_SEQUENCE_BYTES, ROW
from runctl.storage.log_format import DESCRIPTOR_SIZE, MIN_PADDING_BYTES, has_valid_fields
from runctl.storage.node_index import NodeIndex
from runctl.storage.records import MAX_CHUNK_BYTES, MAX_RECORD_BYTES, AdmissionRecord, DataRecord, EpochRecord, Record
from runctl.storage.space import SpaceAccount

# Upper bounds on what each item adds to the log file, which stores its metadata twice, and to the index file.
COMMIT_OVERHEAD_BYTES = BLOCK_SIZE + 2 * DESCRIPTOR_SIZE + MAX_SEQUENCE_BYTES
RECORD_OVERHEAD_BYTES = 3 * MAX_RECORD_BYTES
CHUNK_OVERHEAD_BYTES = 2 * MAX_CHUNK_BYTES + ROW.size + MAX_SEQUENCE_BYTES


def are_chunks_valid(chunks: Sequence[Chunk]) -> bool:
    """Return whether `chunks` are intact, consecutive data chunks."""
    end_tick = None
    for chunk in chunks:
        if not has_valid_fields(chunk) or not is_chunk_intact(chunk) or end_tick not in (None, chunk.start_tick):
            return False
        end_tick = chunk.end_tick
    return True


def count_payload_bytes(chunks: Sequence[Chunk]) -> int:
    byte_count = 0
    for chunk in chunks:
        byte_count += len(chunk.data.view)
    return byte_count


class CommitBatch:
    """A result of SYNCED holds once the result of `list_records` is synced."""

    def __init__(
        self, index: NodeIndex, space: SpaceAccount, refusal: AppendResult | None, reserved_bytes: int = 0
    ) -> None:
        """`reserved_bytes` is the space that concurrent batches may take."""
        self._reserved_bytes = reserved_bytes
        self._index = index
        self._space = space
        # The space does not change while a batch is built.
        self._growth_limit = space.compute_growth_limit() - reserved_bytes
        self._payload_limits: dict[Priority, float] = {}
        # If set, nothing can be written.
        self._refusal = refusal
        self._epochs: dict[SlotId, Epoch] = {}
        self._checkpoint: list[Record] = []
        self._data_records: list[Record] = []
        self._added_ranges: dict[LogId, list[TickRange]] = {}
        self._payload_bytes = 0
        checkpoint_record_count = len(index.epochs) + len(index.trims) + index.admissions.record_count
        # An upper bound on the space for this commit and one checkpoint.
        self.required_bytes = 2 * COMMIT_OVERHEAD_BYTES + checkpoint_record_count * RECORD_OVERHEAD_BYTES

    def list_records(self) -> list[Record]:
        epoch_records = [EpochRecord(slot, epoch) for slot, epoch in self._epochs.items()]
        return [*self._checkpoint, *epoch_records, *self._data_records]

    def add_chunks(self, log_id: LogId, chunks: list[Chunk], epoch: Epoch, priority: Priority) -> AppendResult:
        """Add those of `chunks` that have a tick which the node lacks. They must have passed `are_chunks_valid`."""
        if self._refusal:
            return self._refusal
        if not chunks:
            return AppendResult.SYNCED
        tick_range, added_ranges = (chunks[0].start_tick, chunks[-1].end_tick), self._added_ranges.get(log_id)
        missing = self._index.list_missing_ranges(log_id, *tick_range)
        if added_ranges:
            missing = subtract_ranges(missing, added_ranges)
        admissions = []
        if missing != [tick_range]:
            new_chunks = [chunk for chunk in chunks if clip_ranges(missing, chunk.start_tick, chunk.end_tick)]
            admissions = self._list_admissions(log_id, chunks) if len(new_chunks) < len(chunks) else []
            if not new_chunks and not admissions:
                return AppendResult.SYNCED
        else:
            new_chunks = chunks
        # An admission is repeated in each checkpoint.
        overhead_bytes = 2 * (1 + len(admissions)) * RECORD_OVERHEAD_BYTES + len(new_chunks) * CHUNK_OVERHEAD_BYTES
        if new_chunks and len(new_chunks[0].data.view) >= MIN_ALIGNED_BYTES:
            overhead_bytes += RECORD_OVERHEAD_BYTES + MIN_PADDING_BYTES + BLOCK_SIZE
        if not self._reserve_space(count_payload_bytes(new_chunks), overhead_bytes, priority):
            return AppendResult.NO_SPACE
        self._data_records += admissions
        if new_chunks:
            self._data_records.append(DataRecord(log_id, new_chunks))
        self._added_ranges[log_id] = merge_ranges([*added_ranges, tick_range]) if added_ranges else [tick_range]
        self._raise_epoch(log_id[0], epoch)
        return AppendResult.SYNCED

    def _list_admissions(self, log_id: LogId, chunks: Sequence[Chunk]) -> list[AdmissionRecord]:
        """Return the records which say that the epochs of `chunks` have appended them, unless the index says so."""
        records = []
        for epoch, group in groupby(chunks, key=attrgetter("epoch")):
            run = list(group)
            if not self._index.is_held_from_epoch(log_id, epoch, run[0].start_tick, run[-1].end_tick):
                records.append(AdmissionRecord(log_id, epoch, run[0].start_tick, run[-1].end_tick))
        return records

    def add_admissions(self, records: Sequence[AdmissionRecord]) -> None:
        """The node must hold the ticks of `records`. Nothing is added if the disk refuses run data."""
        if not self._refusal and self._reserve_space(0, 2 * len(records) * RECORD_OVERHEAD_BYTES, Priority.RUN):
            self._data_records += records

    def add_epochs(self, epochs: Mapping[SlotId, Epoch]) -> None:
        """They have the lowest priority, so that a full node does not grow."""
        if not self._refusal and self._reserve_space(0, len(epochs) * RECORD_OVERHEAD_BYTES, Priority.RUN):
            for slot, epoch in epochs.items():
                self._raise_epoch(slot, epoch)

    def add_checkpoint(self) -> AppendResult:
        if self._refusal:
            return self._refusal
        self._checkpoint = self._index.build_checkpoint()
        return AppendResult.SYNCED

    def _raise_epoch(self, slot: SlotId, epoch: Epoch) -> None:
        if epoch > self._index.epochs.get(slot, NO_EPOCH) and epoch > self._epochs.get(slot, NO_EPOCH):
            self._epochs[slot] = epoch

    def _reserve_space(self, payload_bytes: int, overhead_bytes: int, priority: Priority) -> bool:
        commit_bytes = self._payload_bytes + payload_bytes
        required_bytes = self.required_bytes + payload_bytes + overhead_bytes
        if priority not in self._payload_limits:
            self._payload_limits[priority] = self._space.compute_payload_limit(priority) - self._reserved_bytes
        if commit_bytes > self._payload_limits[priority] or required_bytes > self._growth_limit:
            return False
        self._payload_bytes, self.required_bytes = commit_bytes, required_bytes
        return True
