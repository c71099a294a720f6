"""What writers and agents remember of recent trouble. All times are on the sender's monotonic clock."""

import math
from enum import StrEnum

from msgspec import Struct

from runctl.model.identifiers import SlotId
from runctl.protocol.base import Message, Request
from runctl.protocol.leases import Bottleneck


class DecisionKind(StrEnum):
    """The comments name the subject, and then the detail."""

    # A slot; its role and epoch.
    LEASE_ACCEPTED = "lease_accepted"
    # A slot; the cause.
    LEASE_DROPPED = "lease_dropped"
    # A slot; the new CaptureState.
    STATE_CHANGED = "state_changed"
    # A slot; the preceding writer that has gone silent or reported a fault.
    TOOK_OVER = "took_over"
    # A slot; the preceding writer that works again.
    YIELDED = "yielded"
    # A slot; the stream of which this writer reads ticks that a preceding writer has left for too long.
    HELPED = "helped"
    # A slot; the GapReason.
    LOSS_RECORDED = "loss_recorded"
    # A readout process; whether it is silent or has exited.
    PEER_LOST = "peer_lost"
    # A storage node; the evidence.
    NODE_AVOIDED = "node_avoided"
    # A storage node that was overdue, and has answered after all.
    NODE_RECOVERED = "node_recovered"
    # A storage node that blames its disk for a slow answer.
    DISK_SLOW = "disk_slow"
    # A Priority; the nodes that now get its batches.
    COPYSET_CHOSEN = "copyset_chosen"


class WriterDecision(Struct, gc=False):
    kind: DecisionKind
    subject: int | str
    detail: str
    # The monotonic times of its first and latest occurrence, and the number of occurrences.
    first_time: float
    last_time: float
    count: int = 1


class Episode(Struct, kw_only=True):
    """A period in which one writer reacted to a fault, had late ticks or got no CPU time."""

    # It starts when the oldest affected tick began to wait, or else with the first reaction or stall.
    start_time: float
    end_time: float
    # The first reaction, and when every slot that it affected had been saved once afterwards.
    detection_time: float | None = None
    first_save_time: float | None = None
    # When a tick was last late.
    late_time: float | None = None
    is_open: bool = True
    worst_slot: SlotId | None = None
    peak_age_s: float = 0.0
    min_headroom_s: float = math.inf
    # The sum of the delays of the writer's timer.
    stalled_s: float = 0.0
    # The number of reports with late ticks that named each step.
    bottleneck_counts: dict[Bottleneck, int] = {}
    decisions: list[WriterDecision] = []


class ProcessExit(Struct):
    time: float
    name: str
    cause: str


class History(Message):
    """A writer has only `episodes`, and an agent only `exits`."""

    present_time: float
    start_time: float
    episodes: list[Episode] = []
    exits: list[ProcessExit] = []


class GetHistory(Request[History]):
    """To a writer or an agent: what has ended at most `max_age_s` ago."""

    max_age_s: float
