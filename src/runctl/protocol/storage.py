"""Requests to a storage node.

A node keeps one durable minimum epoch per slot. A fence or an append raises it, which fences every older segment of
the slot, unknown segments included (S1).
No reply is sent before the state that it reports is synced.
"""

from enum import IntEnum, StrEnum

from msgspec import Struct

from runctl.model.chunks import Chunk
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, Epoch, Incarnation, SlotId, Stream
from runctl.model.segments import SegmentId
from runctl.model.ticks import Tick, TickRange
from runctl.protocol.base import Message, Request

# If a recent commit of each replica took longer, a takeover overlaps its syncs (journal/slow-disks.md).
SLOW_COMMIT_S = 0.5


class Priority(IntEnum):
    """A node that is short of space refuses the lower priorities first (S8)."""

    RUN = 0
    DUMP = 1
    # Gap records, and the recovered tail of a takeover.
    ESSENTIAL = 2


class AppendResult(StrEnum):
    SYNCED = "synced"
    STALE_EPOCH = "stale_epoch"
    WRONG_BOOT_ID = "wrong_boot_id"
    NOT_CONTIGUOUS = "not_contiguous"
    BAD_CHECKSUM = "bad_checksum"
    NO_SPACE = "no_space"
    DISK_FAILED = "disk_failed"


class AppendEntry(Struct, array_like=True, gc=False):
    """Consecutive chunks, admitted or refused together.

    Chunks that the node already holds are skipped, because a writer resends after a broken connection. The first new
    chunk must start at the segment's end, which is `segment_start_tick` for a segment that the node does not know.
    """

    segment_id: SegmentId
    boot_id: Incarnation
    segment_start_tick: Tick
    # Every replica has synced the segment up to this tick. The node stores the value with the chunks.
    replicated_tick: Tick
    priority: Priority
    chunks: list[Chunk]


class WriterStatus(Struct, frozen=True, array_like=True, gc=False):
    """A readout process's claim that all its slots keep up with the schedule of `schedule_version`."""

    incarnation: Incarnation
    schedule_version: int
    # The sequence of the last heartbeat that the process sent before the append.
    heartbeat_sequence: int = 0


class AppendReply(Message):
    results: list[AppendResult]


class Append(Request[AppendReply]):
    entries: list[AppendEntry]
    # The node relays this in its next heartbeat if it admits every entry.
    writer: WriterStatus | None = None


class FenceEntry(Struct, array_like=True, gc=False):
    segment_id: SegmentId
    # The new minimum epoch of the segment's slot.
    epoch: Epoch


class FenceResult(Struct, kw_only=True):
    # The slot's minimum epoch after the fence. If it exceeds the requested epoch, the caller has been replaced.
    epoch: Epoch
    # The end of the segment's last chunk, readable or not, and the highest `replicated_tick` received. Neither is
    # below the log's trimmed tick. For an unknown segment both equal it, and it is 0 until the log is trimmed.
    end_tick: Tick
    replicated_tick: Tick
    # The segment's untrimmed gap records, merged.
    gaps: list[Gap] = []
    # A prefix of [replicated_tick, end_tick), cut short by the reply's size or by damage. ReadSegment gives the rest.
    tail: list[Chunk] = []


class FenceReply(Message):
    boot_id: Incarnation
    results: list[FenceResult]


class Fence(Request[FenceReply]):
    entries: list[FenceEntry]


class SyncProgress(Message):
    boot_id: Incarnation
    # The longest duration of the node's latest commits.
    peak_latency_s: float
    # The highest synced `replicated_tick` of each requested segment, or 0 if it is unknown.
    replicated_ticks: list[Tick]


class GetSyncProgress(Request[SyncProgress]):
    """Follows a fence whose reply is late. The answer needs no disk access, and proves no segment's end."""

    segment_ids: list[SegmentId]


class Presence(StrEnum):
    """S4: an I/O error or a bad checksum is UNKNOWN, never ABSENT.

    A node cannot tell what its disk lost before it started (S5). So it answers ABSENT only for trimmed ticks, and for
    ticks outside a segment that it has received from the writer since it started.
    """

    PRESENT = "present"
    ABSENT = "absent"
    UNKNOWN = "unknown"


class SegmentData(Message):
    presence: Presence
    # If PRESENT, a non-empty prefix of the range: verified, consecutive and clipped to it.
    chunks: list[Chunk] = []


class ReadSegment(Request[SegmentData]):
    segment_id: SegmentId
    start_tick: Tick
    end_tick: Tick
    # The reply may exceed this by one chunk.
    max_bytes: int = 4 * 2**20


class SegmentInventory(Struct, frozen=True, array_like=True):
    segment_id: SegmentId
    # The writer's `segment_start_tick`. For a copy made by repair, the first copied tick.
    start_tick: Tick
    # As in FenceResult.
    end_tick: Tick
    replicated_tick: Tick
    # The untrimmed ticks that the node holds and does not know to be damaged.
    ranges: list[TickRange]
    gaps: list[Gap]


class Trim(Struct, frozen=True, array_like=True, gc=False):
    """The ticks of one log before `tick` are archived, so every node may delete them."""

    slot: SlotId
    stream: Stream
    tick: Tick


class Inventory(Message):
    boot_id: Incarnation
    # For each slot, the highest epoch of any fence or segment.
    epochs: dict[SlotId, Epoch]
    # A node forgets a completely trimmed segment, unless it is the newest that the node knows of its log.
    segments: list[SegmentInventory]
    trims: list[Trim]


class GetInventory(Request[Inventory]):
    # None means all.
    segment_ids: list[SegmentId] | None = None


class CopyProgress(Message):
    copied_ticks: int


class CopySegment(Request[CopyProgress]):
    """Fetch from `sources` the ticks of the range that the node lacks or knows to be damaged.

    One request does a bounded amount of work. The controller repeats it while `copied_ticks` is positive.
    """

    segment_id: SegmentId
    start_tick: Tick
    end_tick: Tick
    sources: list[Address]


class StorageSettings(Message):
    trims: list[Trim]
    dump_reserve_bytes: int
    disk_capacity_bytes: int | None


class GetStorageSettings(Request[StorageSettings]):
    """From a storage node to the active controller, periodically, so that a missed trim is never missed for long."""

    node: str
    logs: list[tuple[SlotId, Stream]]
