"""Messages between the run controller and the controllers of the cells."""

from msgspec import Struct

from runctl.model.followers import Checkpoint
from runctl.model.health import Condition
from runctl.model.identifiers import Address, Incarnation, SlotId
from runctl.model.live_time import ReadinessSummary
from runctl.model.losses import LossSummary
from runctl.model.slot_ranges import SlotRanges
from runctl.protocol.base import Done, Message, Request
from runctl.protocol.membership import StorageReport

# How long a standby holds GetCellSummary.
STANDBY_HOLD_S = 1.0


class CellRoute(Struct, frozen=True):
    slot_ranges: SlotRanges
    controllers: list[Address]


class CellDirectory(Message):
    """Tells a process that does not follow the spec where to ask about each slot. The index is the cell."""

    routes: list[CellRoute]


class DaemonState(Struct, array_like=True, gc=False):
    """A readout process or storage node, as the controller of its cell observes it."""

    node: str
    incarnation: Incarnation | None
    pid: int | None
    is_alive: bool
    is_reachable: bool
    silence_s: float
    is_silence_conclusive: bool
    is_in_backoff: bool
    owned_slot_count: int
    storage_report: StorageReport | None


class Settlement(Struct, kw_only=True):
    """How far one cell is with a run or dump that has ended."""

    is_dump: bool
    number: int
    # Every requested tick is reported as saved, or is decided as a gap.
    is_saved: bool
    # etcd has an extent or a loss for every requested tick.
    is_committed: bool


class CellSummary(Message, kw_only=True):
    """All that commands, status and alarms need to know of a cell. Each summary replaces the previous one."""

    term: int
    # The `send_time` of the request, and the time from its arrival until this was built.
    request_time: float
    held_s: float
    # The revisions of the keys from which it was derived.
    control_revision: int
    spec_revision: int
    directives_revision: int
    conditions: list[Condition]
    # These raise alarms but do not affect health.
    loss_conditions: list[Condition]
    # The cell's own daemons.
    members: list[DaemonState]
    # By server of another cell: the number of this cell's slots that it owns.
    borrowed_slot_counts: dict[str, int] = {}
    # The nodes that are declared lost, and whose declaration this cell no longer needs.
    readmissible_nodes: list[str] = []
    # If False, the cell's controller was recently cut off or stalled, and members that it does not hear may work.
    is_silence_conclusive: bool
    # Every slot has reported in this term.
    has_all_reports: bool
    # Some log still has the lease that stands for those that an older store forgot.
    is_rebuilding: bool
    settlements: list[Settlement]
    losses: list[LossSummary]
    # For each draining server: why this cell still needs it.
    drain_blockers: dict[str, list[str]]
    # Whether the cell's reconcilers run. Until then it checks or recovers the store, and decides nothing.
    is_reconciling: bool
    unreachable_frontends: list[Address]
    bytes_per_s: float
    # Both are None while the lag of any slot is unknown.
    max_unsaved_age_s: float | None
    min_ring_headroom_s: float | None
    # None until the reconcilers run.
    tolerated_rack_loss_count: int | None = None
    # These two cover the time since the previous summary, and are None if it had no evidence.
    lowest_headroom_s: float | None
    readiness: ReadinessSummary | None


class GetCellSummary(Request[Done]):
    """The run controller keeps one in flight to every controller of a cell, so a change is pushed at once.

    A CellSummary precedes the reply as a notification, whose handler runs without waiting for the polling task.
    A standby holds the request until it becomes active, or refuses it after a while.
    """

    # If False, the reply waits for an urgent change or for the summary interval.
    is_first: bool
    # The newest version of the schedule that the sender knows of.
    schedule_version: int
    # On the sender's monotonic clock.
    send_time: float


class Obstacles(Message):
    """Why a step of maintenance must wait. It need not if there are no `causes`."""

    causes: list[str]


class DrainCapacity(Message, kw_only=True):
    """What one cell would lack and what it would have left without some servers."""

    # Of its own slots and of the request's `foreign_slots`.
    unplaced_slots: list[SlotId]
    # The removed servers that own some of its slots, and those that have one of its working storage nodes.
    owner_servers: list[str]
    storage_servers: list[str]
    # The rest is about the cell's own storage nodes: where they would take run data, and what must be copied.
    storage_racks: list[str]
    moved_bytes: int
    spare_bytes: int


class GetDrainCapacity(Request[DrainCapacity]):
    removed_servers: list[str]
    # Slots for which their own cells would have no capacity.
    foreign_slots: list[SlotId] = []


class GetMissingRedundancy(Request[Obstacles]):
    pass


class FollowerLags(Message):
    # By replica name: the most seconds of saved data that any one of the cell's slots has after the checkpoint.
    lags_s: dict[str, float]


class MeasureFollowerLags(Request[FollowerLags]):
    # By replica name.
    checkpoints: dict[str, Checkpoint]
