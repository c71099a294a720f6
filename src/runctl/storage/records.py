"""The records of a commit."""

from msgspec import Struct

from runctl.model.blocks import LogId
from runctl.model.chunks import Blob, Chunk
from runctl.model.identifiers import Epoch, SlotId
from runctl.model.ticks import Tick

# Upper bounds on the encoding of a record without its chunks, and of a chunk without its data.
MAX_RECORD_BYTES = 48
MAX_CHUNK_BYTES = 64


class EpochRecord(Struct, frozen=True, array_like=True, gc=False, tag=1):
    """A request has named `epoch`. It fences nothing, but reveals an etcd rollback."""

    slot: SlotId
    epoch: Epoch


class TrimRecord(Struct, frozen=True, array_like=True, gc=False, tag=2):
    log_id: LogId
    tick: Tick


class DataRecord(Struct, frozen=True, array_like=True, gc=False, tag=3):
    log_id: LogId
    # Data chunks only. Each replaces any earlier copy of its ticks.
    chunks: list[Chunk]


class PaddingRecord(Struct, frozen=True, array_like=True, gc=False, tag=4):
    """Zeros that give the next record's data the alignment that it has in memory."""

    zeros: Blob


class AdmissionRecord(Struct, frozen=True, array_like=True, gc=False, tag=5):
    """`epoch` has appended these ticks, although the node may serve them from a chunk of another epoch."""

    log_id: LogId
    epoch: Epoch
    start_tick: Tick
    end_tick: Tick


# The records that must outlive their file.
MetadataRecord = EpochRecord | TrimRecord | AdmissionRecord
Record = MetadataRecord | DataRecord | PaddingRecord
