"""Messages between the active controller and the readout processes."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, Epoch, Incarnation, SlotId, Stream
from runctl.model.segments import Segment, SlotRecord
from runctl.model.spec import SlotSpec
from runctl.model.ticks import Tick
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.storage import Priority


class Lease(Struct):
    spec: SlotSpec
    record: SlotRecord
    revision: int


class Assignment(Message):
    """Every lease of one readout process. The process releases any slot that is not listed."""

    leases: list[Lease]
    ring_depth_ticks: int
    grid_ticks: int
    # The index of the process among all readout processes, which spreads writers over the storage nodes.
    process_index: int


class StorageNode(Struct, frozen=True, array_like=True, gc=False):
    name: str
    address: Address
    rack: str
    row: str | None
    # None while the node is down or its disk has failed.
    boot_id: Incarnation | None
    min_priority: Priority = Priority.RUN
    is_draining: bool = False
    is_declared_lost: bool = False
    is_slow: bool = False


class StorageMap(Message):
    nodes: list[StorageNode]
    replica_count: int


class RebalanceReplicas(Message):
    """Asks a readout process to return to its preferred storage nodes, which it never does by itself."""


class ChainChange(Struct):
    """Replace a slot's record if it still has `revision` (S3), and store `sealed` and `losses` atomically with it."""

    revision: int
    record: SlotRecord
    sealed: list[Segment]
    losses: dict[Stream, list[Gap]]


class RecordVersion(Struct):
    record: SlotRecord
    revision: int


class ChangeChainsReply(Message):
    # For each change, a version of the record other than the one that it compared, or None if the outcome is unknown.
    versions: list[RecordVersion | None]


class ChangeChains(Request[ChangeChainsReply]):
    changes: list[ChainChange]


class CheckStore(Request[Done]):
    """Succeeds if etcd has a quorum. A writer asks before it abandons a segment that might still recover."""


class CaptureState(StrEnum):
    CAPTURING = "capturing"
    RECOVERING = "recovering"
    SPOOLING = "spooling"
    NO_CAPACITY = "no_capacity"
    FRONTEND_UNREACHABLE = "frontend_unreachable"
    STORAGE_UNREACHABLE = "storage_unreachable"
    STORAGE_FULL = "storage_full"
    UNOWNED = "unowned"


class StreamProgress(Struct, array_like=True, gc=False):
    stream: Stream
    saved_tick: Tick
    # Saved loss records that the controller has not confirmed as indexed.
    losses: list[Gap]
    # The most recent saved `not_requested` records.
    skipped: list[Gap]
    bytes_per_s: float


class SlotProgress(Struct, array_like=True, gc=False):
    slot: SlotId
    epoch: Epoch
    state: CaptureState
    # The peak since the previous report.
    unsaved_age_s: float
    ring_headroom_s: float
    streams: list[StreamProgress]
    frontend_fault: FrontendFault | None = None


class ReportProgress(Request[Done]):
    """The reply confirms that every listed loss is in the loss index.

    An owner that cannot reach the active controller sends it to a storage node, which relays it.
    """

    slots: list[SlotProgress]
    schedule_version: int = 0
