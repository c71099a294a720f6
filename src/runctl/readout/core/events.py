"""What can happen to a writer. The events from storage are in `runctl.log.storage_messages`."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct

from runctl.frontend.status import FrontendStatus
from runctl.log.storage_messages import StorageEvent
from runctl.model.gaps import LogGap
from runctl.model.identifiers import Address, SlotId
from runctl.model.schedule import Schedule
from runctl.model.ticks import Tick
from runctl.model.timing import Timing
from runctl.protocol.frontend import RingData
from runctl.protocol.leases import Assignment, PeerHeartbeat, PeerReport
from runctl.protocol.proxies import TransferResult
from runctl.readout.core.actions import RingRequest
from runctl.readout.core.claims import ProxyClaim


class Instant(NamedTuple):
    """When an event has happened."""

    # The monotonic time.
    time: float
    # The cluster clock, or MIN_TICK while that is unknown.
    tick: Tick


class TimerExpired(Struct, frozen=True):
    """`WriterCore.deadline` has passed."""


class TimerDelayed(Struct, frozen=True):
    """The process has been kept from running, or was busy, for `delay_s` after `WriterCore.deadline`."""

    delay_s: float


class DesiredStateChanged(Struct, frozen=True):
    # Only the slots in which this incarnation has an epoch.
    assignment: Assignment
    # It includes the windows of alerts and proposals.
    schedule: Schedule
    timing: Timing


class FrontendsObserved(Struct, frozen=True):
    statuses: Mapping[Address, FrontendStatus]


class ReadFinished(Struct, frozen=True):
    request: RingRequest
    # None if the front-end gave no usable reply.
    data: RingData | None
    status: FrontendStatus


class PeerReported(Struct, frozen=True):
    report: PeerReport
    # The time since `report` reached this host.
    age_s: float = 0.0


class HeartbeatsReceived(Struct, frozen=True):
    # Each with the time since it reached this host.
    heartbeats: list[tuple[PeerHeartbeat, float]]


class HeartbeatsConfirmed(Struct, frozen=True):
    """The peer receives this process's datagrams."""

    node: str


class PeerReportFetched(Struct, frozen=True):
    """This process has asked for `report`, so its arrival says nothing about the peer's punctuality."""

    report: PeerReport


class PeerExited(Struct, frozen=True):
    """The connection of the peer's reports has closed."""

    node: str


class PeerConnectionChanged(Struct, frozen=True):
    """The connection for this process's reports to the peer has opened or closed."""

    node: str
    is_connected: bool


class WakeRequested(Struct, frozen=True):
    """A peer with ticks to save needs this process's reports at the flush interval."""

    node: str


class RepetitionRequested(Struct, frozen=True):
    """The peer lacks the earlier reports of `slots`."""

    node: str
    slots: list[SlotId]


class ProgressDue(Struct, frozen=True):
    """The controllers can take the next report. The answer includes a `SendProgress`."""

    sequence: int
    schedule_version: int
    timing: Timing
    # The `deferral_s` of the report, if it is steady.
    max_deferral_s: float = 0.0


class ControllersAnswered(Struct, frozen=True):
    # The slots that a controller last knew their owners to be saving.
    served_slots: frozenset[SlotId]
    # The slots to which a controller could grant another lease.
    controlled_slots: frozenset[SlotId]


class LossesRestored(Struct, frozen=True):
    """An earlier incarnation of this process had observed `losses`."""

    losses: list[LogGap]


class ProxyAsked(Struct, frozen=True):
    claim: ProxyClaim


class ProxyAnswered(Struct, frozen=True):
    claim: ProxyClaim
    # None if the proxy has refused or failed.
    result: TransferResult | None


class ReadsPaused(Struct, frozen=True):
    """Only proxies read `slots` until `resume_time`."""

    slots: list[SlotId]
    resume_time: float


class ProxiedSlotsChanged(Struct, frozen=True):
    """This process now transfers ticks of `slots` for other writers."""

    slots: frozenset[SlotId]


Event = (
    TimerExpired
    | DesiredStateChanged
    | FrontendsObserved
    | ReadFinished
    | StorageEvent
    | PeerReported
    | HeartbeatsReceived
    | HeartbeatsConfirmed
    | PeerReportFetched
    | PeerExited
    | PeerConnectionChanged
    | WakeRequested
    | TimerDelayed
    | RepetitionRequested
    | ProgressDue
    | ControllersAnswered
    | LossesRestored
    | ProxyAsked
    | ProxyAnswered
    | ReadsPaused
    | ProxiedSlotsChanged
)
