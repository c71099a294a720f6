"""Reads the records of log format version 1, which had segments, gap chunks and a `backfill` stream."""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from runctl.model.chunks import Chunk
from runctl.model.identifiers import Epoch, SlotId, Stream
from runctl.model.ticks import Tick
from runctl.storage.records import DataRecord, EpochRecord, Record, TrimRecord
from runctl.transport.codec import decode_value

# The stream that receives each slot's `backfill` data. It is RAW for a slot that is not listed.
DumpStreams = Mapping[SlotId, Stream]

_StreamName = Literal["reduced", "raw", "backfill"]


class _TrimRecord(Struct, array_like=True, tag=2):
    slot: SlotId
    stream: _StreamName
    tick: Tick


class _SegmentRecord(Struct, array_like=True, tag=3):
    # slot, stream, epoch, sequence
    segment_id: tuple[SlotId, _StreamName, Epoch, int]
    start_tick: Tick
    end_tick: Tick
    replicated_tick: Tick
    chunks: list[Chunk] = []
    is_copy: bool = False


def decode_records(encoded: memoryview, payloads: memoryview, dump_streams: DumpStreams) -> list[Record]:
    """Return the equivalent current records. Data chunks keep their order, and so their offsets. Raise FrameError."""
    metadata_records: list[Record] = []
    data_records: list[Record] = []
    for record in decode_value(list[EpochRecord | _TrimRecord | _SegmentRecord], encoded, payloads):
        if isinstance(record, EpochRecord):
            metadata_records.append(record)
        elif isinstance(record, _SegmentRecord):
            slot, stream_name, epoch, _ = record.segment_id
            stream = dump_streams.get(slot, Stream.RAW) if stream_name == "backfill" else Stream(stream_name)
            metadata_records.append(EpochRecord(slot, epoch))
            data_records.append(DataRecord((slot, stream), [chunk for chunk in record.chunks if not chunk.gap_reason]))
        elif record.stream != "backfill":
            metadata_records.append(TrimRecord((record.slot, Stream(record.stream)), record.tick))
    return metadata_records + data_records
