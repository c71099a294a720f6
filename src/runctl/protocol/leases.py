"""Messages between a cell's controller and its readout processes, and between the writers of a slot."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.extents import Extent
from runctl.model.frontend_faults import FrontendFault
from runctl.model.gaps import Gap
from runctl.model.identifiers import Address, CellId, Epoch, SlotId, Stream
from runctl.model.leases import Lease, Writer
from runctl.model.spec import FIRST_CELL, SlotSpec
from runctl.model.ticks import MAX_TICK, Tick, TickRange
from runctl.protocol.base import Message, Request


class AssignedSlot(Struct):
    spec: SlotSpec
    # The newest valid lease of each of the slot's running processes, the receiver included. Its writer may be an
    # earlier incarnation of that process.
    leases: list[Lease]
    # The logs' final ticks. Below them, the writer appends only `unavailable_ranges`, which are never gaps.
    first_ticks: dict[Stream, Tick]
    # What the controller knows to be saved from there on.
    saved_ranges: dict[Stream, list[TickRange]]
    # Saved ticks whose replicas are all down. What the ring still has of them is saved again.
    unavailable_ranges: dict[Stream, list[TickRange]] = {}
    # Reported losses that are not committed. The writer repeats them, so their reasons outlive this controller.
    losses: dict[Stream, list[Gap]] = {}
    # Only in a resumed lease: the ticks of which storage has shown a copy. The others may be on nodes that are down.
    stored_ranges: dict[Stream, list[TickRange]] = {}
    # The logs are being rebuilt from storage, so `saved_ranges` may lack runs and dumps that have left the schedule.
    is_rebuilding: bool = False


class Assignment(Message):
    """Every slot for which one readout process, or an earlier incarnation of it, has a valid lease."""

    slots: list[AssignedSlot]
    # Of the writers and storage nodes that the leases name.
    addresses: dict[str, Address]
    ring_depth_ticks: int
    grid_ticks: int
    # The process's share of its server's `slot_capacity`: the most slots that it may save at once, in all roles.
    slot_capacity: int
    rows_by_rack: dict[str, str] = {}


class CaptureState(StrEnum):
    CAPTURING = "capturing"
    RECOVERING = "recovering"
    NO_CAPACITY = "no_capacity"
    FRONTEND_UNREACHABLE = "frontend_unreachable"
    STORAGE_UNREACHABLE = "storage_unreachable"
    STORAGE_FULL = "storage_full"
    UNOWNED = "unowned"


# In these states a writer saves all that storage admits, so another writer could save no more.
WORKING_STATES = (CaptureState.CAPTURING, CaptureState.STORAGE_FULL)


class Bottleneck(StrEnum):
    """The step in which a writer's data spends most of its time."""

    # Reading the rings: the link from the front-ends.
    READS = "reads"
    # Appending, even to the best copyset: the writer's own link or CPU, or all of its storage nodes.
    APPENDS = "appends"


class StreamProgress(Struct, array_like=True, gc=False):
    """What a writer knows of one log from its first tick on, including what the other writers have told it."""

    stream: Stream
    # Only the latest MAX_EXTENT_COUNT.
    extents: list[Extent]
    # Requested ticks that can no longer be read, with the observed reason. Only the latest EXACT_LOSS_COUNT are exact.
    losses: list[Gap]
    # The ticks that the writer holds in memory and has not saved yet.
    queued: list[TickRange]
    # The range that it is reading from the ring.
    reading: TickRange | None
    bytes_per_s: float


class SlotProgress(Struct, array_like=True, gc=False):
    slot: SlotId
    epoch: Epoch
    state: CaptureState
    # The extremes since the previous report to the controller. A peer report has the current age, and no headroom.
    unsaved_age_s: float
    ring_headroom_s: float
    streams: list[StreamProgress]
    frontend_fault: FrontendFault | None = None
    # This writer's fraction, from 0 to 1, of the ticks that all of the slot's writers saved in about the last second.
    saved_share: float = 0.0
    # How long ago the writer began to read the oldest ticks that it has not saved yet.
    claim_age_s: float = 0.0
    # The cluster clock when the report was built. Over a slow link it can be seconds old on arrival.
    report_tick: Tick = MAX_TICK
    # The ticks that leave the ring during the front-end's latest outage. Their loss counts as `frontend_down`.
    outage_range: TickRange | None = None
    # The part of `unsaved_age_s` that a tick may take to reach the ring.
    frontend_latency_s: float = 0.0

    @property
    def backlog_s(self) -> float:
        """The part of `unsaved_age_s` that a faster writer could avoid."""
        return max(0.0, self.unsaved_age_s - self.frontend_latency_s)


class PeerReport(Message, array_like=True):
    """From a writer that is saving to the other writers of those slots, after each flush."""

    node: str
    slots: list[SlotProgress]
    # The sender has nothing to save, so its next report is due only after IDLE_INTERVAL_S.
    is_idle: bool = False


class WakePeer(Message):
    """From a writer with ticks to save to an idle one, which then reports at the flush interval."""


class GetPeerReport(Request[PeerReport]):
    """From a writer that may have been cut off, and so may have missed reports."""

    node: str


class ProgressReceipt(Message):
    # False while the controller lacks etcd, or most daemons.
    can_grant_leases: bool
    # The reported slots whose owner is another process, and is saving them by its own current report.
    served_slots: list[SlotId] = []


class ReportProgress(Request[ProgressReceipt]):
    """A process whose reports the controller does not answer also sends them to its peers, which relay them."""

    writer: Writer
    # Increases with every report.
    sequence: int
    schedule_version: int
    # The slots that the process is saving.
    slots: list[SlotProgress]
    # Its other leases: another writer is saving these slots.
    idle_epochs: dict[SlotId, Epoch]
    # The storage nodes of its leases that it avoids because they are slow or do not answer, unless none answers.
    late_nodes: list[str] = []
    # The storage nodes of its leases that do not answer this process, whether or not it is appending to them.
    unreachable_nodes: list[str] = []
    # How long the oldest unsaved tick of the slots that no other writer precedes it in has been in the ring.
    backlog_s: float = 0.0
    # None while the process saves what it reads in time.
    bottleneck: Bottleneck | None = None
    # The slots of other cells that the process owns.
    foreign_slots: list[SlotId] = []
    # The cell of the slots. A process that serves several cells sends each of them its own report.
    cell: CellId = FIRST_CELL
    # The first tick of the alerts that the process holds apart from its schedule. etcd may not have recorded them yet.
    held_alert_tick: Tick = MAX_TICK
