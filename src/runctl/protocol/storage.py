"""Requests to a storage node.

All copies of a tick are equal, so a node holds a set of ticks for each log, whichever epochs wrote them. It stores no
gaps. No reply reports a tick before it is synced.
"""

from enum import IntEnum, StrEnum

from msgspec import Struct

from runctl.model.blocks import LogId, LogRange
from runctl.model.chunks import Chunk
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, Epoch, Incarnation, SlotId, Stream
from runctl.model.leases import EpochRange, Lease
from runctl.model.ticks import Tick, TickRange
from runctl.protocol.base import Message, Request
from runctl.protocol.clock import ClusterTime


class Priority(IntEnum):
    """A node that is short of space refuses the lower priorities first."""

    RUN = 0
    DUMP = 1
    # The copy of data that a fence found on too few nodes. Until it exists, the log cannot be archived.
    ESSENTIAL = 2


class AppendResult(StrEnum):
    SYNCED = "synced"
    STALE_EPOCH = "stale_epoch"
    # The entry starts below the log's fence tick or trimmed tick.
    BELOW_FENCE = "below_fence"
    WRONG_BOOT_ID = "wrong_boot_id"
    BAD_CHECKSUM = "bad_checksum"
    NO_SPACE = "no_space"
    DISK_FAILED = "disk_failed"


class AppendEntry(Struct, array_like=True, gc=False):
    """Consecutive data chunks from any tick, admitted or refused together. The node skips those that it holds."""

    slot: SlotId
    stream: Stream
    epoch: Epoch
    boot_id: Incarnation
    priority: Priority
    chunks: list[Chunk]


class AppendReply(Message, array_like=True):
    results: list[AppendResult]
    # None if the disk has failed.
    boot_id: Incarnation | None
    # The lowest priority that the node admits.
    min_priority: Priority
    # By index in `results`, the lowest admissible tick of each entry that is BELOW_FENCE.
    fence_ticks: dict[int, Tick] = {}
    # Appends wait behind others on a working disk, so a delay is no reason to send them elsewhere.
    is_busy: bool = False
    # How long the append spent in the node. For a probe, how long one that arrived now would.
    disk_s: float = 0.0
    # For a probe, the time that a sync takes whatever its size.
    sync_latency_s: float = 0.0
    # The part of `disk_s` that the node's present queue does not explain, as when older ticks overtook the append.
    overtaken_s: float = 0.0


class Append(Request[AppendReply]):
    """With no entries, this asks for the node's state and is answered at once."""

    entries: list[AppendEntry]
    # It has dump data with little headroom. A node writes such appends first, and otherwise the oldest ticks first.
    is_urgent: bool = False

    def list_chunks(self) -> list[Chunk]:
        return [chunk for entry in self.entries for chunk in entry.chunks]


class HeldRange(Struct, frozen=True, array_like=True, gc=False):
    start_tick: Tick
    end_tick: Tick
    # The epoch in which this copy was read from the ring.
    epoch: Epoch


class LogInventory(Struct, frozen=True, array_like=True):
    slot: SlotId
    stream: Stream
    trimmed_tick: Tick
    # The untrimmed ticks that the node holds and does not know to be damaged, in order.
    held: list[HeldRange]
    damaged: list[TickRange]
    # In a fence's answer: further epochs that have appended held ticks. `held` names only one epoch per tick.
    admitted: dict[Epoch, list[TickRange]] = {}
    # In a fence's answer: ranges that include every stored gap of `held`.
    stored_gap_ranges: list[TickRange] = []


class FenceEntry(Struct, array_like=True, gc=False):
    slot: SlotId
    retired_epochs: list[EpochRange]
    # For each stream, the tick below which no append is admitted.
    fence_ticks: dict[Stream, Tick]
    # For the same streams, the tick before which the answer may omit ranges.
    final_ticks: dict[Stream, Tick]


class FenceReply(Message):
    boot_id: Incarnation
    # For each entry, one inventory per stream. It includes every earlier append that is or will be acknowledged.
    results: list[list[LogInventory]]


class Fence(Request[FenceReply]):
    """Fences only accumulate (F2). A node that restarts has another boot ID, and merges them from its peers."""

    entries: list[FenceEntry]
    # A failed disk answers only if this is set, for a node that would otherwise count as empty.
    is_declared_lost: bool = False


class BootId(Message):
    boot_id: Incarnation


class GetBootId(Request[BootId]):
    """The node answers at once, whatever the state of its disk."""


class EpochClaim(Struct, array_like=True, gc=False):
    slot: SlotId
    # As the controller granted it. It reserves `epoch`.
    lease: Lease
    epoch: Epoch
    # The streams whose inventories the answer has, each with the tick before which it may omit ranges.
    first_ticks: dict[Stream, Tick]


class ClaimResult(StrEnum):
    GRANTED = "granted"
    # The node has granted this epoch or a later one to another incarnation, or knows of such a grant.
    TAKEN = "taken"
    RETIRED = "retired"
    # The node has restarted, and has no vote until it has rejoined the lease.
    REJOINING = "rejoining"


class ClaimAnswer(Struct, array_like=True):
    result: ClaimResult
    # The highest epoch of the lease that the node knows to be granted.
    granted_epoch: Epoch
    logs: dict[Stream, LogInventory]


class ClaimReply(Message):
    boot_id: Incarnation
    answers: list[ClaimAnswer]
    # The cluster clock as the node last had it from a controller. A reboot takes every other reference from a writer.
    cluster_time: ClusterTime | None


class ClaimEpochs(Request[ClaimReply]):
    """From a restarted writer, for epochs that its predecessor's leases reserve."""

    incarnation: Incarnation
    claims: list[EpochClaim]


class LogData(Message):
    # A prefix of the range: verified, consecutive and clipped to it. An empty one says nothing about other nodes.
    chunks: list[Chunk]

    def list_chunks(self) -> list[Chunk]:
        return self.chunks


class ReadLog(Request[LogData]):
    slot: SlotId
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    # The reply may exceed this by one chunk.
    max_bytes: int = 4 * 2**20
    # For the `triggered` stream: return only the header of each cut. `max_bytes` counts the stored size.
    is_header_only: bool = False


class RangeData(Message):
    # What ReadLog would return for each of the first ranges, until `max_bytes` is reached.
    results: list[list[Chunk]]


class ReadRanges(Request[RangeData]):
    ranges: list[LogRange]
    max_bytes: int


class GapTotals(Message):
    # For each range, the total of its stored gaps, or nothing.
    totals: list[list[Gap]]


class CountStoredGaps(Request[GapTotals]):
    """It is refused unless the node holds all of `ranges`."""

    ranges: list[LogRange]


class Inventory(Message):
    boot_id: Incarnation
    # For each slot, the highest epoch that any append or fence has named.
    epochs: dict[SlotId, Epoch]
    logs: list[LogInventory]


class GetInventory(Request[Inventory]):
    # None means all that the node knows.
    logs: list[LogId] | None = None


class CopyProgress(Message):
    boot_id: Incarnation
    copied_ticks: int
    # The untrimmed ticks of the requested ranges that the node still lacks.
    missing: list[LogRange]


class CopyRanges(Request[CopyProgress]):
    """Fetch from `sources` the ticks of `ranges` that the node lacks or knows to be damaged. No fence applies.

    One request does a bounded amount of work. A cell's controller repeats it while `copied_ticks` is positive.
    """

    ranges: list[LogRange]
    sources: list[Address]
    priority: Priority = Priority.RUN


class Trim(Struct, frozen=True, array_like=True, gc=False):
    """The ticks of one log before `tick` are archived, so every node may delete them."""

    slot: SlotId
    stream: Stream
    tick: Tick


class StorageSettings(Message):
    trims: list[Trim]
    dump_reserve_bytes: int
    disk_capacity_bytes: int | None
    cluster_time: ClusterTime | None
    is_dump_size_unknown: bool = False
    # A lease or a committed extent lists an earlier boot of the node, so its disk may still lack copies.
    is_repair_pending: bool = True
    # If False, the controller can neither replace leases nor commit the extents that it would repair.
    is_store_reachable: bool = False


class GetStorageSettings(Request[StorageSettings]):
    """From a storage node to its cell's controller, periodically, so that a missed trim is never missed for long."""

    node: str
    logs: list[LogId]
    boot_id: Incarnation
