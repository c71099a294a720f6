"""Messages between a cell's controller and its readout processes, and between the writers of a slot."""

from enum import StrEnum

from msgspec import Struct

from runctl.model.extents import Extent, StorageReplica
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
    # The controller hears the owner or the standby, so an auxiliary lease is dormant.
    is_served: bool = False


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
    # Only the latest MAX_EXTENT_COUNT. `SlotProgress.is_partial` applies to this list and the next.
    extents: list[Extent]
    # Requested ticks that can no longer be read, with the observed reason. Only the latest EXACT_LOSS_COUNT are exact.
    losses: list[Gap]
    # The ticks that the writer holds in memory and has not saved yet.
    queued: list[TickRange]
    # The range that it is reading from the ring, or is about to.
    reading: TickRange | None
    bytes_per_s: float
    # The part of `queued` for which the writer's nodeset has no space. It is no claim, because another may have.
    refused: list[TickRange] = []
    # It includes every stored gap of `extents`.
    stored_gap_range: TickRange | None = None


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
    # The ticks that the front-end's latest outages, and the writer's latest lack of capacity, would explain if lost.
    outages: list[Gap] = []
    # The part of `unsaved_age_s` that a tick may take to reach the ring.
    frontend_latency_s: float = 0.0
    # `streams` omits the extents and losses of the sender's previous report of this slot on the same connection. In a
    # ReportProgress, it omits those of the report with `base_sequence`.
    is_partial: bool = False

    @property
    def backlog_s(self) -> float:
        """The part of `unsaved_age_s` that a faster writer could avoid."""
        return max(0.0, self.unsaved_age_s - self.frontend_latency_s)


class PeerReport(Message, array_like=True):
    """From a writer that is saving to the other writers of those slots, after each flush that changes anything."""

    node: str
    slots: list[SlotProgress]
    # The time until the next report or heartbeat, or 0 if one follows each flush. It is longer while the sender has
    # nothing to save, and for a dormant writer.
    interval_s: float = 0.0
    # Heartbeats refer to it. It is 0 in the reply to GetPeerReport.
    sequence: int = 0


class GroupExtent(Struct, array_like=True, gc=False):
    """One extent of each of several logs."""

    epochs: dict[SlotId, Epoch]
    stream: Stream
    start_tick: Tick
    end_tick: Tick
    replicas: tuple[StorageReplica, ...]


class PeerHeartbeat(Message, array_like=True):
    """One datagram for all peers: the sender's report with `sequence` still applies, and `extents` are saved."""

    node: str
    sequence: int
    extents: list[GroupExtent]
    # These peers get a report too, until they answer with ConfirmHeartbeats.
    unconfirmed_peers: list[str]
    # The reports from this one on have the same leases and states, and the sender keeps up. Any of them can stand in
    # for a later one that TCP has yet to retransmit.
    first_sequence: int


class ConfirmHeartbeats(Message):
    """From a writer that has received a heartbeat, which a firewall might have dropped."""

    node: str


class WakePeer(Message):
    """From a writer that needs a peer's reports at the flush interval, and gets them less often."""

    node: str


class RepeatProgress(Message):
    """From a writer that has received partial progress of `slots`, and lacks the reports on which that builds."""

    node: str
    slots: list[SlotId]


class GetPeerReport(Request[PeerReport]):
    """From a writer that may have been cut off, and so may have missed reports."""

    node: str


class ProgressReceipt(Message):
    # False while the controller lacks etcd, or most daemons.
    can_grant_leases: bool
    # The reported slots whose owner is another process, and is saving them by its own current report.
    served_slots: list[SlotId] = []
    # False if the report was ignored, because this term lacks the one with its `base_sequence`.
    has_base: bool = True
    # The longest `ReportProgress.deferral_s` that this controller asks for.
    max_deferral_s: float = 0.0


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
    # If any of `slots` is partial: the latest report that the controller has answered.
    base_sequence: int | None = None
    # The first tick of the alerts that the process holds apart from its schedule. etcd may not have recorded them yet.
    held_alert_tick: Tick = MAX_TICK
    # The lowest schedule version that replaces the proposals that the process holds, or 0.
    proposed_version: int = 0
    # The process is steady. Unless that changes, its next report follows this much later than the progress interval.
    deferral_s: float = 0.0
